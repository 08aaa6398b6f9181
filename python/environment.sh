# Sourced by scripts that need the Python tools. Creates their environment in the git-ignored .build directory, or in
# $AUSTRALIS_PYTHON_ENVIRONMENT, and puts it on PATH.

python_packages=(hatchling mypy numpy orjson pandas pandas-stubs pip polars psycopg pyarrow pytest pytest-timeout pyyaml ruff sqlalchemy types-pyyaml urllib3)
python_environment=${AUSTRALIS_PYTHON_ENVIRONMENT:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/.build/python}

if [[ $(cat "$python_environment/australis-packages" 2>/dev/null) != "${python_packages[*]}" ]]; then
    echo "Installing the Python tools in $python_environment..." >&2
    if command -v micromamba >/dev/null; then
        [[ -d $python_environment/conda-meta ]] && micromamba_command=install || micromamba_command=create
        micromamba "$micromamba_command" --yes --quiet --prefix "$python_environment" --channel conda-forge \
            'python>=3.11' astropy-base python-build "${python_packages[@]}" >&2
    else
        python3 -m venv "$python_environment"
        "$python_environment/bin/python" -m pip install --quiet astropy build "${python_packages[@]}" >&2
    fi
    echo "${python_packages[*]}" >"$python_environment/australis-packages"
fi
export PATH=$python_environment/bin:$PATH
