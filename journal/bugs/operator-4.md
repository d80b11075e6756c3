# Leaving servers deleted replicas that nobody had taken

Found by the models that searched 0.2.0 for bugs.

The guard on a removal ran once. When the successors were then declared lost, the wanted number of voters fell to the number of servers that
stay, and the leaving ones shed their copies.

Leaving servers now count toward the wanted voters for as long as too few stay, and the steward places replicas back on them. The status names
each removal that waits, and it goes on once a server is added. On a legal removal enough stay, so the directory's group shrinks as before.

Test: `OperatorTest.leavingServersKeepTheirCopiesWhenTheirSuccessorsAreLost`. Cost: `remove --wait` then waits until a server is added.
