# Calls to a server whose replica loop hung got no 503

A lead of the models that searched 0.2.0 for bugs.

Shown in the simulation. A call's time limit is kept by its group's loop, so it never ran out. New calls were refused once the loop had stood for 5 s, but those that came before waited for as long as it hung.

The control loop now ends them as `Unknown`, which callers see as 503.

Test: `DiskTest.callsThatCameJustAsItsReplicasHungAreAnsweredToo`. Cost: each call is entered in a map, and a loop that is only starved for 5 s ends its calls too.
