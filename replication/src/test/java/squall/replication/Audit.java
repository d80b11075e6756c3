package squall.replication;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import squall.replication.HashChainMachine.Head;
import squall.replication.ReplicatedStateMachine.Leadership;

/** Checks one partition's promises as they happen, from what its machines and callers see. */
final class Audit implements HashChainMachine.Witness {
  private final Set<Long> terms = new HashSet<>();
  private final Map<Long, Head> byIndex = new HashMap<>();
  private final Map<Long, Head> byCommand = new HashMap<>();
  private final Map<Long, Head> byCount = new HashMap<>();
  private final Set<Long> refused = new HashSet<>();
  private long highestTerm;
  private long answered;
  private long lossTerm;
  private boolean trust;
  private Consumer<Leadership> opener = _ -> {};

  /** Has each later leader do this as its term begins. */
  void openTermsWith(Consumer<Leadership> opener) {
    this.opener = opener;
  }

  @Override
  public void opens(Leadership leadership) {
    opener.accept(leadership);
  }

  /** Whether its last leader knew that entries may have been given up. */
  boolean knowsOfLoss() {
    return lossTerm > 0;
  }

  @Override
  public void toldOfLoss(long lossTerm) {
    this.lossTerm = lossTerm;
  }

  /** Whether its last leader knew that a trust may have lost entries. */
  boolean knowsOfTrust() {
    return trust;
  }

  @Override
  public void toldOfTrust(boolean sinceTheFirstTerm) {
    trust = sinceTheFirstTerm;
  }

  /** The most commands that any answer has shown. */
  long answered() {
    return answered;
  }

  /** What only lost servers held may now be written over. */
  void forgiveLoss() {
    byIndex.clear();
    byCount.clear();
    answered = 0;
  }

  long highestTerm() {
    return highestTerm;
  }

  /** Old disks may use the terms of a lost history again. */
  void forgetTerms() {
    terms.clear();
    highestTerm = 0;
  }

  @Override
  public void applied(long index, ByteString command, Head head) {
    long id = id(command);
    check(byIndex.computeIfAbsent(index, _ -> head).equals(head), "replicas differ at " + index);
    check(byCount.computeIfAbsent(head.count(), _ -> head).equals(head), "an entry was replaced");
    check(byCommand.computeIfAbsent(id, _ -> head).equals(head), "a command ran twice");
    check(!refused.contains(id), "a refused command ran");
  }

  @Override
  public void leads(long term, Head head) {
    check(terms.add(term), "two leaders in term " + term);
    check(term < highestTerm || head.count() >= answered, "a leader lacks an answered command");
    highestTerm = Math.max(highestTerm, term);
  }

  Consumer<Answer> proposal(ByteString command) {
    long id = id(command);
    return once(
        answer -> {
          if (answer instanceof Answer.Value(ByteString bytes)) {
            check(Head.parse(bytes).equals(byCommand.get(id)), "the answer of another command");
            answered = Math.max(answered, Head.parse(bytes).count());
          } else if (answer instanceof Answer.Refused) {
            check(!byCommand.containsKey(id), "a command that ran was refused");
            refused.add(id);
          }
        });
  }

  Consumer<Answer> query() {
    long before = answered;
    return once(
        answer -> {
          if (answer instanceof Answer.Value(ByteString bytes)) {
            check(Head.parse(bytes).count() >= before, "a stale read");
            answered = Math.max(answered, Head.parse(bytes).count());
          }
        });
  }

  private static Consumer<Answer> once(Consumer<Answer> callback) {
    boolean[] called = {false};
    return answer -> {
      check(!called[0], "a call was answered twice");
      called[0] = true;
      callback.accept(answer);
    };
  }

  private static long id(ByteString command) {
    return command.asReadOnlyByteBuffer().getLong();
  }

  private static void check(boolean promise, String breach) {
    if (!promise) {
      throw new AssertionError(breach);
    }
  }
}
