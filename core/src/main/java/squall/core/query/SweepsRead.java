package squall.core.query;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import squall.core.proto.BatchHeader;
import squall.core.proto.ListedSweep;
import squall.core.proto.SweepsQuery;
import squall.core.state.PartitionView;

/** One read of the lists of sweeps. It reads only a list, and none of the sweeps. */
final class SweepsRead extends Read {
  private static final int SWEEPS_IN_REPLY = 1_000;
  private static final int EXAMINED_IN_STEP = 256;
  private static final int EXAMINED_IN_READ = 50_000;

  private final PartitionView state;
  private final SweepsQuery query;
  private final List<String> words;
  private int room;
  private int examined;

  SweepsRead(PartitionView state, SweepsQuery query) {
    this.state = state;
    this.query = query;
    words =
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .splitToList(query.getSearch().toLowerCase(Locale.ROOT));
    room = query.getLimit() > 0 ? Math.min(query.getLimit(), SWEEPS_IN_REPLY) : SWEEPS_IN_REPLY;
    reply.setPosition(query.getBefore());
  }

  @Override
  boolean advance() {
    reply.setCaughtUp(true);
    state.scanSweeps(query, reply.getPosition(), this::examine);
    return !reply.getCaughtUp() && room > 0 && examined < EXAMINED_IN_READ;
  }

  @Override
  boolean stop() {
    return true;
  }

  private boolean examine(long id, ListedSweep sweep) {
    if (matches(sweep.getText())) {
      reply
          .addPartsBuilder()
          .setBatch(id)
          .setHeader(BatchHeader.newBuilder().setSubmittedMs(sweep.getSubmittedMs()))
          .setHeaderBytes(sweep.getHeaderBytes());
      room--;
    }
    boolean goOn = ++examined % EXAMINED_IN_STEP != 0 && room > 0;
    reply.setPosition(id).setCaughtUp(goOn);
    return goOn;
  }

  private boolean matches(String text) {
    for (String word : words) {
      if (!text.contains(word)) {
        return false;
      }
    }
    return true;
  }
}
