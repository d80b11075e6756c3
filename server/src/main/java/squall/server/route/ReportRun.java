package squall.server.route;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import squall.core.model.EntryLayout;
import squall.core.model.EntryLayout.Section;
import squall.core.model.FlatCheckpoints;
import squall.core.model.FlatLeases;
import squall.core.proto.Ruling;
import squall.server.call.Refusal;

/** Checkpoints, or ends of attempts. */
final class ReportRun extends CommandGroup {
  /** About what a report takes in memory, besides its bytes. */
  private static final int REPORT_BYTES = 32;

  private final Traffic traffic;
  private final List<ReportListener> listeners = new ArrayList<>();
  private final LongArrayList reportIds = new LongArrayList();
  private ByteBuffer data;

  /** Of each checkpoint: the secret of its sender. */
  final IntArrayList savers = new IntArrayList();

  /** Room is made at once for the checkpoints that are expected, as growing would copy them. */
  ReportRun(Traffic traffic, Buffers buffers, int expectedBytes) {
    super(buffers);
    int room = traffic == Traffic.RESULTS ? 0 : Math.min(expectedBytes, FULL_BYTES);
    data = buffers.withRoom(Buffers.NONE, room);
    this.traffic = traffic;
  }

  void add(CheckedReport report, ReportListener listener, long reportId) {
    switch (report) {
      case CheckedReport.Checkpoint save -> {
        int size = save.data().size();
        records = buffers.withRoom(records, FlatCheckpoints.HEAD_BYTES);
        FlatLeases.put(records, save.job().batch(), save.job().index(), save.epoch());
        FlatCheckpoints.putRest(
            records, save.sequence(), size, save.crc32c(), save.byReference(), save.wrapped());
        data = buffers.withRoom(data, size);
        save.data().copyTo(data);
        savers.add(save.secret());
      }
      case CheckedReport.Finish finish -> {
        records = buffers.withRoom(records, finish.commands().size());
        finish.commands().copyTo(records);
      }
    }
    listeners.add(listener);
    reportIds.add(reportId);
  }

  int count() {
    return listeners.size();
  }

  @Override
  public int bytes() {
    return records.position() + data.position() + count() * REPORT_BYTES;
  }

  @Override
  public Traffic traffic() {
    return traffic;
  }

  @Override
  void addTo(EntryLayout.Writer shipment) {
    if (traffic == Traffic.RESULTS) {
      shipment.add(Section.COMMANDS, records);
    } else {
      shipment.add(Section.CHECKPOINTS, records).add(Section.DATA, data);
    }
  }

  /**
   * A rejection says "not saved", which cannot be said of a repeat whose first try may have been.
   */
  void answered(IntFunction<Ruling> rulings, int from, Waiting how) {
    free();
    for (int i = 0; i < count(); i++) {
      Ruling ruling = rulings.apply(from + i);
      if (how.maybeApplied && ruling != Ruling.RULING_ACCEPTED) {
        listeners.get(i).failed(reportIds.getLong(i), how.unanswered("its leader changed"));
      } else {
        listeners.get(i).ruled(reportIds.getLong(i), ruling);
      }
    }
  }

  @Override
  public void failed(Supplier<Refusal> why) {
    free();
    for (int i = 0; i < count(); i++) {
      listeners.get(i).failed(reportIds.getLong(i), why.get());
    }
  }

  @Override
  void free() {
    super.free();
    buffers.free(data);
    data = Buffers.NONE;
  }
}
