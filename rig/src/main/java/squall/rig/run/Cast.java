package squall.rig.run;

import java.util.List;
import java.util.stream.Stream;
import squall.rig.part.PartId;
import squall.rig.part.PartId.Role;

/**
 * The parts of one run.
 *
 * @param skewMs how far any two of their clocks may differ
 * @param local whether they are all on this machine, where none should ever be lost
 */
record Cast(int fleetParts, int clientParts, int keepers, long skewMs, boolean local) {
  List<PartId> parts() {
    return Stream.concat(drivers().stream(), PartId.all(Role.SERVER, keepers).stream()).toList();
  }

  /** The parts that make load. */
  List<PartId> drivers() {
    return Stream.of(PartId.all(Role.FLEET, fleetParts), PartId.all(Role.CLIENTS, clientParts))
        .flatMap(List::stream)
        .toList();
  }
}
