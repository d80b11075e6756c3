package squall.replication.directory;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Applicant;
import squall.replication.Receipt;
import squall.replication.Server;
import squall.replication.Tuning;
import squall.replication.peers.Gossip;
import squall.replication.peers.Roster;
import squall.replication.replica.Request;
import squall.replication.routing.ReplicaGroups;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.DirectoryOutcome;
import squall.replication.wire.Listing;

/**
 * Reads and changes the directory. Calls are made, and answered, on the control loop. Only a change
 * that is wrong in itself is refused. A directory out of reach gives {@link Answer.Unknown}, so
 * that callers can tell which is worth trying again.
 */
public final class DirectoryClient {
  private static final long TIMEOUT_MS = 10_000;
  private static final long GREETING_MS = 1000;
  private static final long DROP_MS = 8000;
  private static final Answer DONE = new Answer.Value(ByteString.EMPTY);

  private static final Answer UNAVAILABLE =
      new Answer.Unknown(
          "The cluster's directory has no working leader. See `squall cluster status`.");
  private static final Answer UNHEARD =
      new Answer.Unknown("This server has not heard the cluster's directory yet. Try again.");
  private static final Answer UNANSWERED =
      new Answer.Unknown(
          "The leader of the cluster's directory did not answer. Check, and try again.");

  private final Loop loop;
  private final Roster roster;
  private final Gossip gossip;
  private final ReplicaGroups groups;
  private final int group;

  public DirectoryClient(Loop loop, Roster roster, Gossip gossip, ReplicaGroups groups) {
    this.loop = loop;
    this.roster = roster;
    this.gossip = gossip;
    this.groups = groups;
    this.group = roster.directory().getPartitions();
  }

  public void refresh(long timeoutMs, Consumer<Answer> callback) {
    Directory known = Directory.newBuilder().setVersion(roster.directory().getVersion()).build();
    call(
        true,
        known.toByteString(),
        timeoutMs,
        callback,
        bytes -> {
          gossip.learn(DirectoryMachine.parse(Directory.parser(), bytes));
          boolean heard = roster.directory().getVersion() > 0;
          callback.accept(heard ? DONE : UNHEARD);
        });
  }

  public void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Receipt receipt,
      Consumer<Answer> callback) {
    DirectoryChange.Setting.Builder setting = DirectoryChange.Setting.newBuilder().setKey(key);
    Optional.ofNullable(expected).ifPresent(setting::setExpected);
    Optional.ofNullable(value).ifPresent(setting::setValue);
    change(Receipts.changeWith(receipt).setSetting(setting), callback);
  }

  public void add(Server server, String key, Receipt receipt, Consumer<Answer> callback) {
    if (server.name().isEmpty() || server.peerAddress().isEmpty()) {
      callback.accept(new Answer.Refused("A server needs a name and a peer address."));
      return;
    }
    Runnable add =
        () -> list(Receipts.changeWith(receipt).setAdd(listing(server, key)), server, callback);
    awaitRoomFor(
        server, loop.nowMs() + DROP_MS, callback, () -> noteKey(server, key, callback, add));
  }

  /**
   * A listed server's new folder may never run, and its key must still be barred when it leaves.
   */
  private void noteKey(Server server, String key, Consumer<Answer> onFailure, Runnable then) {
    if (key.isEmpty() || roster.listing(server.name()) == null) {
      then.run();
    } else {
      change(
          DirectoryChange.newBuilder().setReissue(listing(server, key)),
          answer -> {
            if (answer instanceof Answer.Value) {
              then.run();
            } else {
              onFailure.accept(answer);
            }
          });
    }
  }

  /**
   * Admits a spare if the cluster has fewer than {@code size} servers, less its {@link Vacancies}.
   */
  public void join(Applicant spare, int size, long silentMs, Consumer<Answer> callback) {
    DirectoryChange.Join.Builder join =
        DirectoryChange.Join.newBuilder()
            .setServer(listing(spare.server(), spare.key()).setJoinProof(spare.proof()))
            .setSize(size)
            .addAllSilent(new Vacancies(roster, spare.server(), spare.roomBytes()).after(silentMs));
    // A spare asks every second, and most often in vain. That should write nothing.
    try {
      Listings.join(roster.directory().toBuilder(), join.build());
      change(DirectoryChange.newBuilder().setJoin(join), callback);
    } catch (Refusal refusal) {
      callback.accept(new Answer.Refused(String.valueOf(refusal.getMessage())));
    }
  }

  private Listing.Builder listing(Server server, String key) {
    return Directories.listing(server)
        .setEarlierLosses(roster.losses().getOrDefault(server.name(), 0))
        .setAddedAfter(roster.directory().getVersion())
        .addAllKeys(key.isEmpty() ? List.of() : List.of(key));
  }

  private void list(DirectoryChange.Builder change, Server server, Consumer<Answer> callback) {
    change(change, answer -> greet(server.name(), loop.nowMs() + GREETING_MS, answer, callback));
  }

  /** Its replicas move away one by one, and no group ever has fewer because of it. */
  public void remove(String name, Receipt receipt, Consumer<Answer> callback) {
    if (turnsAway(callback)) {
      return;
    }
    List<String> away =
        roster.names().stream().filter(s -> !s.equals(name) && !roster.reachable(s)).toList();
    long left =
        roster.directory().getServersList().stream()
            .filter(server -> !server.getLeaving() && !server.getName().equals(name))
            .filter(server -> roster.reachable(server.getName()))
            .count();
    if (roster.listing(name) != null
        && !away.isEmpty()
        && left < roster.directory().getReplicas()) {
      callback.accept(
          new Answer.Refused(
              "Removing %s is unsafe while %s cannot be reached: %d servers would be left for %d replicas."
                  .formatted(
                      name, String.join(", ", away), left, roster.directory().getReplicas())));
    } else {
      change(Receipts.changeWith(receipt).setLeave(name), callback);
    }
  }

  /** Needs no majority: the news spreads with the pulses. */
  public void declareLost(String name, Receipt receipt, Consumer<Answer> callback) {
    if (turnsAway(callback)) {
      return;
    }
    // There may be no directory to keep the receipt. As one of the losses, under a name that no
    // server has, it is known wherever its loss is.
    String kept = name + " " + Long.toHexString(receipt.key());
    if (roster.losses().containsKey(kept)) {
      gossip.whenSpread(pulse -> pulse.containsLosses(kept), () -> callback.accept(DONE));
      return;
    }
    Optional<String> objection = new LossGuard(roster).objection(name);
    if (objection.isPresent()) {
      callback.accept(new Answer.Refused(objection.get()));
      return;
    }
    int count = roster.losses().getOrDefault(name, 0) + (roster.lost(name) ? 0 : 1);
    gossip.learnLosses(receipt.key() == 0 ? Map.of(name, count) : Map.of(name, count, kept, 1));
    gossip.whenSpread(
        pulse -> pulse.getLossesOrDefault(name, 0) >= count, () -> callback.accept(DONE));
  }

  /** Answers once every server within reach has the change. */
  public void change(DirectoryChange.Builder change, Consumer<Answer> callback) {
    if (turnsAway(callback)) {
      return;
    }
    call(
        false,
        change.setKnown(roster.directory()).setInBlocks(true).build().toByteString(),
        TIMEOUT_MS,
        callback,
        bytes -> {
          DirectoryOutcome outcome = DirectoryMachine.parse(DirectoryOutcome.parser(), bytes);
          if (outcome.getRefusal().isEmpty()) {
            gossip.whenSpread(
                pulse -> pulse.getDirectoryVersion() >= outcome.getVersion(),
                () -> callback.accept(DONE));
          } else {
            callback.accept(new Answer.Refused(outcome.getRefusal()));
          }
        });
  }

  /** Gives a new server a moment to be heard, so that the operator's next step can count on it. */
  private void greet(String name, long untilMs, Answer answer, Consumer<Answer> callback) {
    if (answer instanceof Answer.Value && !roster.reachable(name) && loop.nowMs() < untilMs) {
      loop.schedule(Tuning.PULSE_MS, () -> greet(name, untilMs, answer, callback));
    } else {
      callback.accept(answer);
    }
  }

  /** Answers for a server that knows too little to judge a change, and says whether it did. */
  private boolean turnsAway(Consumer<Answer> callback) {
    if (roster.directory().getVersion() == 0) {
      callback.accept(UNHEARD);
    } else if (!roster.admitted(roster.self())) {
      callback.accept(new Answer.Unknown(roster.outsider()));
    } else {
      return false;
    }
    return true;
  }

  /** A lost server keeps its name and address until the steward has dropped it. */
  private void awaitRoomFor(
      Server server, long untilMs, Consumer<Answer> onFailure, Runnable then) {
    Optional<String> inTheWay =
        roster.directory().getServersList().stream()
            .filter(
                other ->
                    other.getName().equals(server.name())
                        || other.getPeerAddress().equals(server.peerAddress()))
            .map(Listing::getName)
            .filter(roster::lost)
            .findFirst();
    if (inTheWay.isEmpty()) {
      then.run();
    } else if (loop.nowMs() < untilMs) {
      loop.schedule(Tuning.PULSE_MS, () -> awaitRoomFor(server, untilMs, onFailure, then));
    } else {
      onFailure.accept(
          new Answer.Unknown(
              "Server %s is lost, but the cluster has yet to drop it. See `squall cluster status`, and try again."
                  .formatted(inTheWay.get())));
    }
  }

  private void call(
      boolean query,
      ByteString body,
      long timeoutMs,
      Consumer<Answer> onFailure,
      Consumer<ByteString> onValue) {
    groups.call(
        group,
        query ? Request.Kind.QUERY : Request.Kind.COMMAND,
        body,
        timeoutMs,
        answer ->
            loop.execute(
                () -> {
                  switch (answer) {
                    case Answer.Value(ByteString bytes) -> onValue.accept(bytes);
                    case Answer.Refused _ -> onFailure.accept(UNAVAILABLE);
                    case Answer.Unknown _ -> onFailure.accept(UNANSWERED);
                  }
                }));
  }
}
