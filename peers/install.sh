#!/usr/bin/env bash
# Unpacks the peers into PREFIX without installing anything system-wide: MariaDB with Galera from Debian,
# and PostgreSQL 18 from conda-forge (needs micromamba). Copy PREFIX to every machine.
set -euo pipefail
prefix=$(realpath --canonicalize-missing "${1:?usage: install.sh PREFIX}")

micromamba create --quiet --yes --prefix "$prefix/postgresql" --channel conda-forge 'postgresql=18'

mkdir -p "$prefix/mariadb"
package_directory=$(mktemp --directory)
trap 'rm -rf "$package_directory"' EXIT
cd "$package_directory"
apt-get download mariadb-server mariadb-server-core mariadb-client mariadb-client-core galera-4 liburing2 libpmem1 \
  libdaxctl1 libndctl6 libkmod2 libnuma1 libpcre2-posix3 libaio1 rsync libpopt0 libxxhash0 lsof
for package in *.deb; do
  dpkg --extract "$package" "$prefix/mariadb"
done
