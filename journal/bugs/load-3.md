# Unread health checks filled the heap

The same bug as [access-1](access-1.md).
