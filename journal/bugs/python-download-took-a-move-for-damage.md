# Python's downloads reported damage while a store was moved

A lead of a model that tested the store.

**Cause.** An address may lead to a copy that is not whole yet, or to a store that has since been removed. The Java client then asks the servers again, and Python's did not.

**Fix.** It asks again, and damage is final only if they name the same place.

**Test.** `test_damage_is_final_only_once_the_servers_name_the_same_place_again`.

**Cost.** One more call after damage.
