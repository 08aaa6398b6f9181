#!/usr/bin/env bash
# Checks, outside the checkout, that the demo and the MeerTRAP example run from the release archive and from a clone of
# HEAD, and that the Python client installs from its wheel and from a git URL.
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
source "$root/python/environment.sh"
work_directory=$(mktemp -d)
archive_directory="$work_directory/unpacked archive"
export AUSTRALIS_CLUSTER=$work_directory/cluster
unset AUSTRALIS_TOKEN AUSTRALIS_TOKEN_FILE PYTHONPATH

stop_cluster() {
    [[ ! -d $AUSTRALIS_CLUSTER ]] || "$archive_directory/australis" cluster down
    rm -rf "$AUSTRALIS_CLUSTER"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

# Runs the examples in the installation $1, with the Python client that pip installs from the requirement $2.
check_installation() (
    cd "$1"
    ./australis demo
    examples/meertrap/split.sh

    export PYTHONPATH=$1/site-packages
    python -m pip install --quiet --no-index --no-deps --no-build-isolation --target "$PYTHONPATH" "$2"
    test -f "$PYTHONPATH/australis/py.typed"
    ./australis cluster up --regions 3 --nodes-per-region 1
    awk '/^```python/ { inside = 1; next } inside && /^```/ { exit } inside' docs/python-client.md | python - |
        grep 'beam 280, S/N 2143.69'
    stop_cluster
)

cd "$work_directory"
echo "== From the archive and the wheel"
"$root/australis" package --output-dir release
mkdir "$archive_directory"
tar -xzf release/*.tar.gz --strip-components 1 -C "$archive_directory"
# Resolves the wheel's declared dependencies against the installed packages.
python -m pip install --quiet --no-index --dry-run release/*.whl
check_installation "$archive_directory" "$work_directory"/release/*.whl
test ! -e "$archive_directory/.build"

echo "== From a clone and a git URL"
git clone --quiet "file://$root" clone
check_installation "$work_directory/clone" "git+file://$root#subdirectory=python"
echo "All installations passed."
