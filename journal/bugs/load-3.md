# Unread health checks filled the heap

Found by the models that searched 0.2.0 for bugs.

The same bug as [access-1](access-1.md).
