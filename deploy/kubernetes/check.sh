#!/usr/bin/env bash
# Applies the manifests to a Kubernetes API server of its own, which runs no pods.
# It needs etcd, kube-apiserver and kubectl, and runs in an empty network namespace.
set -euo pipefail
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --net bash "$0"
manifests=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
cd "$scratch"
trap 'kill -KILL $(jobs -p); wait 2> /dev/null; rm -rf "$scratch"' EXIT

ip link set lo up
openssl genrsa -out accounts.key 2> /dev/null
echo 'check,admin,1,system:masters' > tokens.csv
etcd &> etcd.log &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir . --bind-address 127.0.0.1 --advertise-address 192.0.2.1 --token-auth-file tokens.csv \
  --service-account-issuer check --service-account-key-file accounts.key --service-account-signing-key-file accounts.key &> apiserver.log &

k() { kubectl --server https://127.0.0.1:6443 --certificate-authority apiserver.crt --token check --cache-dir cache "$@"; }
for _ in $(seq 60); do k create namespace spillway 2> /dev/null && break; sleep 1; done
k apply --validate=strict --warnings-as-errors -k "$manifests"
