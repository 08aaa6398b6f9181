#!/usr/bin/env bash
# Runs ruff, mypy, and pytest against a real local cluster. Arguments go to pytest.
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")"
source ./environment.sh

ruff format --check
ruff check
mypy &
mypy_id=$!
status=0
pytest --quiet "$@" || status=$?
wait "$mypy_id" || status=$?
exit $status
