# Reloading certificates

A rotation took three rolling restarts. A site now hashes its three PEM files each second, and loads them when they have changed. A command or a signal
would add a step that an operator can forget, and the restart that follows a state transfer reads the files anyway.

- The key and the certificate are copied one after the other, so the files are often inconsistent for a moment. A TLS handshake in memory, of the site
  with itself, checks the key, the chain, the dates and the subject with the code that its peers will use.
- A restart used to end the connections of a leaked key. So the site closes each connection whose authority is no longer trusted. It closes one a second,
  because closing all would cut it off for several round trips.
- The JDK's HTTPS server cannot change its context, so the admin port is reopened. A delegating key manager would avoid that, with more code.

One run from the package: five sites with the rail delays, 500 updates and 1,000 reads a second for 200 s, on a machine with a load average of 40 to 60.
All three steps caused no failure and no view change. The update p99 was 130 ms, and the slowest update took 510 ms; there was no control run without a rotation.

Settings are not reloaded, and a single key cannot be revoked.
