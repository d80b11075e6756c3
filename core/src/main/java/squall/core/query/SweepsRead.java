package squall.core.query;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import squall.core.proto.BatchHeader;
import squall.core.proto.SweepsQuery;
import squall.core.state.PartitionView;

/** One read of the lists of sweeps. */
final class SweepsRead extends Read {
  private static final int SWEEPS_IN_REPLY = 1_000;
  private static final int SWEEPS_IN_STEP = 4;

  private final PartitionView state;
  private final SweepsQuery query;
  private long before;
  private int room;

  SweepsRead(PartitionView state, SweepsQuery query) {
    this.state = state;
    this.query = query;
    before = query.getBefore();
    room = query.getLimit() > 0 ? Math.min(query.getLimit(), SWEEPS_IN_REPLY) : SWEEPS_IN_REPLY;
  }

  @Override
  boolean advance() {
    LongList ids = state.sweeps(query, before, Math.min(room, SWEEPS_IN_STEP));
    for (long id : ids.toLongArray()) {
      BatchHeader whole = Objects.requireNonNull(state.batch(id)).header();
      reply
          .addPartsBuilder()
          .setBatch(id)
          .setHeader(BatchHeader.newBuilder().setSubmittedMs(whole.getSubmittedMs()))
          .setHeaderBytes(whole.getSerializedSize());
      before = id;
      room--;
    }
    return room > 0 && ids.size() == SWEEPS_IN_STEP;
  }
}
