#!/usr/bin/env bash
# Lints and type-checks the web pages, and tries the dashboard in a browser.
# With `sign-in`, it tries signing in through the Keycloak in KEYCLOAK_HOME instead.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source=tools/skip.sh
source ../skip.sh

if ! command -v npm >/dev/null || ! node -e 'process.exit(+(parseInt(process.versions.node) < 20))'; then
  skip "the checks of the web pages, which need Node.js 20 or later" || exit
fi

# Both parts may run at once, and `npm ci` first removes what is there.
install_packages() {
  cmp -s package-lock.json node_modules/installed.json && return
  npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
  cp package-lock.json node_modules/installed.json
}
(
  [[ $OSTYPE != linux* ]] || flock 9
  install_packages
) 9<package.json

[[ ${1:-} == sign-in ]] || npm run --silent check
if ! command -v chromium >/dev/null; then
  skip "the tests in a browser, which need chromium on the PATH"
elif [[ ${1:-} != sign-in ]]; then
  npm test --silent
elif [[ -x ${KEYCLOAK_HOME:-}/bin/kc.sh ]]; then
  node --test --test-reporter=spec keycloak/signin.test.js
else
  skip "the test of signing in, which needs KEYCLOAK_HOME to name an unpacked Keycloak"
fi
