# An early gRPC refusal was followed by a reset with CANCEL

The same bug as [access-12](access-12.md).
