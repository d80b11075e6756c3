package squall.core.state.sweep;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Act;
import squall.core.proto.Notice;
import squall.core.state.ApplyContext;
import squall.core.state.NoticeOutbox;
import squall.core.state.TableKeys;

/**
 * The cancels, holds, releases, updates and new priorities of spread sweeps. Every part keeps them,
 * so that one that has gone back to an old copy of its log gets those that it lacks from the
 * others.
 */
public final class SweepActs {
  private static final List<Verb> KEPT =
      List.of(
          Verb.VERB_CANCEL,
          Verb.VERB_HOLD,
          Verb.VERB_RELEASE,
          Verb.VERB_PRIORITIZE,
          Verb.VERB_UPDATE);

  private final Store store;
  private final ApplyContext now;
  private final NoticeOutbox outbox;

  public SweepActs(Store store, ApplyContext now, NoticeOutbox outbox) {
    this.store = store;
    this.now = now;
    this.outbox = outbox;
  }

  /** At a sweep's home: tells the other parts of an act, and returns the notice's number. */
  public long announce(long sweep, Act act) {
    Notice.Builder notice = Notice.newBuilder().setSweep(sweep).setAct(act);
    // A dependant that lacks its verdict asks for that again.
    if (now.format >= 10 && KEPT.contains(act.getVerb()) && !act.getUnblock()) {
      keep(notice.setNumber(outbox.nextSequence()).build());
    }
    return outbox.post(notice);
  }

  /** For a sweep that is here. Returns whether the act is to be done, and has not been. */
  public boolean take(Notice notice) {
    if (notice.getRepeated() && notice.getNumber() <= last(notice.getSweep())) {
      return false;
    }
    if (notice.getNumber() != 0) {
      keep(notice);
    }
    if (notice.getRepeated() && now.isHomeOf(notice.getSweep())) {
      outbox.post(repeat(notice.getSweep(), notice.getNumber(), notice.getAct()));
    }
    return true;
  }

  /** The number of the last that this part has had, or 0. */
  public long last(long sweep) {
    byte[] stored = store.get(TableKeys.sweepActs(sweep));
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  /** Sends another partition those that came after its last. */
  public void repeatAfter(long sweep, long number, int partition) {
    List<Notice.Builder> lacking = new ArrayList<>();
    store.scan(
        TableKeys.sweepAct(sweep, number + 1),
        TableKeys.after(TableKeys.sweepActs(sweep)),
        (key, act) ->
            lacking.add(repeat(sweep, TableKeys.lastNumber(key), Codecs.parse(Act.parser(), act))));
    lacking.forEach(notice -> outbox.post(notice.setTo(partition)));
  }

  public void deleted(long sweep) {
    if (BatchIds.isSpread(sweep) && last(sweep) != 0) {
      byte[] first = TableKeys.sweepActs(sweep);
      List<byte[]> keys = new ArrayList<>();
      store.scan(first, TableKeys.after(first), (key, _) -> keys.add(key.clone()));
      keys.forEach(store::delete);
    }
  }

  private void keep(Notice notice) {
    long sweep = notice.getSweep();
    store.put(TableKeys.sweepAct(sweep, notice.getNumber()), notice.getAct().toByteArray());
    store.put(TableKeys.sweepActs(sweep), Longs.toByteArray(notice.getNumber()));
  }

  private static Notice.Builder repeat(long sweep, long number, Act act) {
    return Notice.newBuilder().setSweep(sweep).setAct(act).setNumber(number).setRepeated(true);
  }
}
