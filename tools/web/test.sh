#!/usr/bin/env bash
# Lints and type-checks the web pages, and tries the dashboard in a browser.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source=tools/skip.sh
source ../skip.sh

if ! command -v npm >/dev/null || ! node -e 'process.exit(+(parseInt(process.versions.node) < 20))'; then
  skip "the checks of the web pages, which need Node.js 20 or later" || exit
fi
npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
npm run --silent check
if command -v chromium >/dev/null; then
  npm test --silent
else
  skip "the dashboard's tests, which need chromium on the PATH"
fi
