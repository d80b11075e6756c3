# An early gRPC refusal was followed by a reset with CANCEL

Found by the models that searched 0.2.0 for bugs.

The same bug as [access-12](access-12.md).
