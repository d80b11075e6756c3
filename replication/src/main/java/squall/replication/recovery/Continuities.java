package squall.replication.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The continuity IDs under which servers have followed one leader in its term. */
public final class Continuities {
  private final RecoveryContext context;
  private final Map<String, Long> heard = new HashMap<>();
  private List<String> voters = List.of();
  private @Nullable Consumer<Map<String, Long>> listener;

  Continuities(RecoveryContext context) {
    this.context = context;
    heard.put(context.self, context.mark.continuity());
  }

  /** See {@link squall.replication.ReplicatedStateMachine.Leadership#watchContinuity}. */
  public void watch(Consumer<Map<String, Long>> listener) {
    this.listener = listener;
    tell();
  }

  public void heard(String server, long id) {
    if (heard.getOrDefault(server, 0L) != id) {
      heard.put(server, id);
      tell();
    }
  }

  public void followMembership() {
    if (!voters.equals(context.log.membership().getVotersList())) {
      tell();
    }
  }

  private void tell() {
    voters = context.log.membership().getVotersList();
    if (listener != null) {
      Map<String, Long> ids = new TreeMap<>();
      voters.forEach(voter -> ids.put(voter, heard.getOrDefault(voter, 0L)));
      listener.accept(ids);
    }
  }
}
