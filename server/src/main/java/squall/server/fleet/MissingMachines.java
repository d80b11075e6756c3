package squall.server.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.api.Done;
import squall.server.FrontParts;
import squall.server.lease.Sessions;
import squall.server.proto.MachineNames;

/** Names some machines that a server has lately lost, and that have turned up at no other. */
public final class MissingMachines {
  private static final int MOST_FROM_A_SERVER = 20;
  private static final int MOST_NAMED = 5;

  private final Survey<Done, MachineNames> gone;
  private final Survey<MachineNames, MachineNames> present;

  public MissingMachines(FrontParts parts, Sessions sessions) {
    gone =
        new Survey<>(
            parts,
            "gone",
            Done.parser(),
            MachineNames.parser(),
            _ -> answer(sessions.latelyGone().limit(MOST_FROM_A_SERVER)));
    present =
        new Survey<>(
            parts,
            "present",
            MachineNames.parser(),
            MachineNames.parser(),
            asked -> present(sessions, Set.copyOf(asked.getNamesList())));
  }

  private static CompletableFuture<MachineNames> present(Sessions sessions, Set<String> asked) {
    return answer(sessions.aliveNamed(asked).map(it -> it.hello().getWorker()).distinct());
  }

  public CompletableFuture<List<String>> find() {
    return gone.ask(Done.getDefaultInstance())
        .thenApply(MissingMachines::names)
        .thenCompose(
            names ->
                present
                    .ask(MachineNames.newBuilder().addAllNames(names).build())
                    .thenApply(MissingMachines::names)
                    .thenApply(
                        back ->
                            names.stream()
                                .filter(it -> !back.contains(it))
                                .limit(MOST_NAMED)
                                .toList()));
  }

  private static CompletableFuture<MachineNames> answer(Stream<String> names) {
    return completedFuture(MachineNames.newBuilder().addAllNames(names.toList()).build());
  }

  private static Set<String> names(Survey.Results<MachineNames> results) {
    Set<String> names = new TreeSet<>();
    results.answers().values().forEach(some -> names.addAll(some.getNamesList()));
    return names;
  }
}
