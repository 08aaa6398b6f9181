#!/usr/bin/env bash
# The body of './australis package', which passes the directory of the built jars as the first argument.
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
distribution=$1
shift
output_directory=$root/.build/release
builds_wheel=true
usage="usage: ./australis package [--output-dir DIRECTORY] [--no-wheel]"

while (($#)); do
    case $1 in
        --output-dir) output_directory=${2:?$usage} && shift ;;
        --no-wheel) builds_wheel=false ;;
        -h | --help) echo "$usage" && exit 0 ;;
        *) echo "$usage" >&2 && exit 2 ;;
    esac
    shift
done

version=$(basename "$distribution"/australis-cli-*.jar .jar)
name=australis-${version#australis-cli-}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir -p "$staging_directory/$name/lib" "$output_directory"
cp "$distribution"/*.jar "$staging_directory/$name/lib"
# Only tracked files are copied: running an example leaves results and a cluster directory with credentials beside it.
git -C "$root" ls-files -z australis CHANGELOG.md LICENSE README.md docs examples journal |
    tar -C "$root" -cf - --null -T - | tar -xf - -C "$staging_directory/$name"
# A service account must be able to run what root has unpacked.
chmod -R a+rX,go-w "$staging_directory/$name"
tar -czf "$output_directory/$name.tar.gz" --owner=0 --group=0 -C "$staging_directory" "$name"
echo "$output_directory/$name.tar.gz"

if $builds_wheel; then
    source "$root/python/environment.sh"
    python -m build --wheel --no-isolation --outdir "$staging_directory" "$root/python" >&2
    cp "$staging_directory"/*.whl "$output_directory"
    echo "$output_directory/$(basename "$staging_directory"/*.whl)"
fi
