# A non-ASCII ORDO_PASSWORD was replaced in the C locale

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: the right password failed, and any other of the same length worked.

Cause: the JVM decodes the environment by the locale, and replaces each byte that it cannot decode.

Fix: `EnvironmentPassword` then reads the bytes from `/proc/self/environ` as UTF-8, and fails if they are not that.

Cost: a password that neither the locale nor UTF-8 can decode is refused. One that an earlier release has stored with replaced bytes must be
reset.

Test: `EnvironmentPasswordTest`.
