#!/usr/bin/env bash
# Lints and type-checks the web console, and tests it in Chromium on a real cluster. It needs Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")"
npm ci --silent --no-audit --no-fund
npx biome ci --error-on-warnings
npx tsc
node --test --test-reporter=spec src/test/js/*.test.js
