#!/bin/sh
# Makes the Python under test, in $STORE: $PYTHON with a low limit on the digits of the integers
# that it converts, and with the suite compiled. A second run after a lost machine does no harm.
set -eu
mkdir -p "$STORE/counts"

draft=$STORE/python.$SQUALL_EPOCH
cat >"$draft" <<SCRIPT
#!/bin/sh
exec "$PYTHON" -I -X int_max_str_digits=640 -X pycache_prefix="$STORE/bytecode" "\$@"
SCRIPT
chmod +x "$draft"

suite=$("$draft" -c 'import test; print(test.__path__[0])')
tail -n +2 modules.csv | while read -r module; do
  "$draft" -m compileall -q "$(ls -d "$suite/$module" "$suite/$module.py" 2>/dev/null)"
done
mv "$draft" "$STORE/python"
