# An export fails if a rerun is deleted meanwhile

A lead of the models that searched 0.2.0 for bugs.

Shown, and left as it is. With two reruns deleted while `export` of their original was streaming, it exited with 2, named the missing sweep and wrote no `end` line.
A second export worked, and `status --with-reruns --from` read it.

Failing is right: the original's line names its reruns, so going on would give a record that looks whole and is not.
