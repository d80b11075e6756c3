Found by the models that searched 0.2.0 for bugs.

The same bug as [replicas-2](replicas-2.md), seen on rented machines. It is fixed there.
