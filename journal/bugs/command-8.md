# `reproduce` ran the setup in `$CDPATH/setup`

`cd setup` follows `CDPATH`. So did the script's first `cd`, when it was run by a relative path, and `rm -rf work` comes after that.

The script now unsets `CDPATH` first. Test: `ReproduceTest.noFolderOfTheUsersCdpathIsTouched`. No cost.
