#!/bin/sh
# Stands in for a chip simulator. Firmware 4.2 has three bugs: a crash, a hang and a leak.
# Usage: simulator.sh TEST FIRMWARE STEP

seq -f "step $3: cycle %g of the $1 test, on firmware $2" 600
sleep 0.2
case "$1 $2 $3" in
  "usb 4.2 5") echo "error: watchdog fired at cycle $$" && exit 1 ;;
  "wake 4.2 1") sleep 3600 ;;
  "flash 4.2 3") { head -c 300M /dev/zero && sleep 3600; } | tail ;;
esac
