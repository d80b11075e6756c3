#!/usr/bin/env bash
# Lints and type-checks the web pages, and tries the dashboard in a browser.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v npm >/dev/null || ! node -e 'process.exit(+(parseInt(process.versions.node) < 20))'; then
  echo "Skipping the checks of the web pages, which need Node.js 20 or later." >&2
  exit
fi
npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
npm run --silent check
if command -v chromium >/dev/null; then
  npm test --silent
else
  echo "Skipping the dashboard's tests, which need chromium on the PATH." >&2
fi
