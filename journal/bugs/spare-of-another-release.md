# A spare of another release took a vacancy that it could not fill

Suspected by a model that tested the upgrade, and then shown with a spare of 0.4.0.

**How it showed.** The spare was admitted in a silent server's place, and then could not talk to any server. Both stayed listed as unreachable.

**Cause.** Only the servers' handshake compared protocols, and that comes after the admission.

**Fix.** A spare says its peer protocol, and another is refused by name.

**Test.** `test_a_spare_of_another_release_is_not_admitted`.
