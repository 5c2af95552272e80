#!/bin/sh
# Builds the release archives and their checksums.
#
#   deploy/release.sh [DIRECTORY [OS/ARCH...]]     default: dist, and every platform
set -eu

out=${1:-dist}
[ $# -gt 0 ] && shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
mkdir -p "$out"
out=$(cd "$out" && pwd)
cd "$(dirname "$0")/.."

version=$(git describe --tags --match 'v*' --always --dirty)
ldflags="-s -w -X $(go list ./internal/node).release=$version"
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for platform; do
	os=${platform%/*} arch=${platform#*/}
	name=spillway-$version-$os-$arch
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -ldflags="$ldflags" -o "$stage/$name/" ./cmd/...
	git ls-files README.md internal/cascade/README.md LICENSE CHANGELOG.md deploy docs examples journal scenarios e2e/encoders/webrtcbin.py 'web/assets/vendor/*.txt' |
		tar -cf - -T - | tar -xf - -C "$stage/$name"
	tar -czf "$out/$name.tar.gz" -C "$stage" "$name"
	echo "$out/$name.tar.gz"
done

cd "$out"
if command -v sha256sum >/dev/null; then sum=sha256sum; else sum='shasum -a 256'; fi
$sum "spillway-$version"-*.tar.gz >SHA256SUMS
