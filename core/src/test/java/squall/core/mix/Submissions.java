package squall.core.mix;

import static squall.core.mix.Feature.AFTER;
import static squall.core.mix.Feature.BIG;
import static squall.core.mix.Feature.CAPPED;
import static squall.core.mix.Feature.EACH;
import static squall.core.mix.Feature.ESTIMATES;
import static squall.core.mix.Feature.FILES;
import static squall.core.mix.Feature.GROW;
import static squall.core.mix.Feature.IMAGES;
import static squall.core.mix.Feature.MANY_WORKERS;
import static squall.core.mix.Feature.MARATHON;
import static squall.core.mix.Feature.MAX_FAILURES;
import static squall.core.mix.Feature.NOTIFY;
import static squall.core.mix.Feature.ODD_INDEXES;
import static squall.core.mix.Feature.ONCE;
import static squall.core.mix.Feature.PASSED_ON;
import static squall.core.mix.Feature.PLAIN;
import static squall.core.mix.Feature.POOLS;
import static squall.core.mix.Feature.PRODUCT;
import static squall.core.mix.Feature.REPORTS;
import static squall.core.mix.Feature.RERUNS;
import static squall.core.mix.Feature.RESOURCES;
import static squall.core.mix.Feature.RETRIES;
import static squall.core.mix.Feature.ROWS;
import static squall.core.mix.Feature.SAVES;
import static squall.core.mix.Feature.SETUP;
import static squall.core.mix.Feature.SINGLES;
import static squall.core.mix.Feature.SLICES;
import static squall.core.mix.Feature.SPREAD;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.Input;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.Row;
import squall.api.RowSetting;
import squall.api.SettingColumns;
import squall.api.SweepOptions;
import squall.core.TestPartition;
import squall.core.mix.Mix.Known;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.IndexRanges;
import squall.core.model.JobId;
import squall.core.model.Lengths;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Part;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.ScanQuery;
import squall.core.proto.StagePages;
import squall.core.proto.Submit;
import squall.core.proto.SweepDefinition;

/** Submits jobs of every kind, and reruns. */
final class Submissions {
  private static final List<String> COLUMNS = List.of("c", "m", "p", "e", "x");

  private final Mix mix;
  private final Dice dice;

  Submissions(Mix mix) {
    this.mix = mix;
    dice = mix.dice;
  }

  void submit(int at) {
    if (dice.may(SINGLES, 3)) {
      submitSingles(at);
      return;
    }
    int count =
        1 + dice.below(dice.may(BIG, 12) ? 1_300 : mix.partitions > 1 && dice.oneIn(8) ? 140 : 7);
    if (dice.may(PLAIN, 3)) {
      JobSpec.Builder spec = spec(false);
      count = Math.min(count, 70);
      long id = mix.order(at, TestPartition.jobs(spec, count)).getBatches(0);
      mix.known.add(
          new Known(id, RoaringBitmap.bitmapOfRange(0, count), spec.getOutputsCount() > 0));
    } else {
      submitSweep(at, count);
    }
  }

  private void submitSingles(int at) {
    for (int left = 1 + dice.below(dice.has(MANY_WORKERS) ? 20 : 5); left > 0; left--) {
      Order.Builder single = TestPartition.single(sharedSpec());
      JobSpec.Builder own = JobSpec.newBuilder().addCommand("run");
      own.putEnv("V", "" + dice.below(dice.has(MANY_WORKERS) ? 40 : 2))
          .putTags("x", dice.of("a", "b"));
      single.getSubmitBuilder().getBatchesBuilder(0).setJob(own.build().toByteString());
      OrderReply reply = mix.order(at, single);
      mix.known.add(
          new Known(reply.getBatches(0), RoaringBitmap.bitmapOf(reply.getFirstIndexes(0)), false));
    }
  }

  private void submitSweep(int at, int count) {
    JobSpec.Builder spec = spec(true).addCommand("run").addCommand("{x}");
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder();
    RoaringBitmap jobs = RoaringBitmap.bitmapOfRange(1, count + 1);
    List<Known> sweeps = mix.known.stream().filter(it -> BatchIds.isSweep(it.id())).toList();
    if (!sweeps.isEmpty() && dice.may(EACH, 2)) {
      Known other = dice.recent(sweeps, 3);
      int prefix = (int) other.jobs().nextAbsentValue(1) - 1;
      if (prefix > 0 && prefix < 2_000) {
        count = dice.oneIn(2) ? prefix : Math.min(count, prefix);
        jobs = RoaringBitmap.bitmapOfRange(1, count + 1);
        spec.setAfterEach(BatchIds.sweepText(other.id()));
        if (other.files() && dice.oneIn(2)) {
          spec.addInputs(
              Input.newBuilder().setName("each").setJob(spec.getAfterEach()).setPath("{index}"));
        }
      }
    }
    SweepOptions.Builder options = sweep.getOptionsBuilder();
    if (dice.may(CAPPED, 3)) {
      options.setMaxRunning(1 + dice.below(4));
    } else {
      sweep.setSpread(dice.has(SPREAD) && (count > 64 || dice.oneIn(3)));
    }
    if (dice.may(MAX_FAILURES, 2)) {
      options.setMaxFailures(1 + dice.below(4));
    }
    if (dice.may(NOTIFY, 3)) {
      options.setDeadlineMs(2_000_000);
    }
    if (dice.has(ROWS) && !dice.oneIn(4)) {
      options.setSlotsColumn(dice.oneIn(2) ? "c" : "").setMemoryColumn(dice.oneIn(2) ? "m" : "");
      options.setPriorityColumn(dice.oneIn(2) ? "p" : "");
    }
    if (dice.may(ESTIMATES, 2)) {
      options
          .setEstimateColumn(dice.oneIn(3) ? "" : "e")
          .setRowEstimates(options.getEstimateColumn().isEmpty());
      spec.setTimeoutColumn(dice.oneIn(3) ? "e" : "");
    }
    String indexes = "1-" + count;
    if (!RowSetting.anyIn(options) && !Lengths.areGiven(options) && dice.may(ODD_INDEXES, 2)) {
      indexes =
          dice.of(
              "0",
              "0-3",
              "2147483645-2147483647",
              "0,2147483647",
              "65534-65537",
              "63-66",
              "0-2147483647:1073741823",
              "2147483583-2147483585");
      jobs = IndexRanges.parse(indexes);
      spec.clearImage();
      if (!spec.getAfterEach().isEmpty()) {
        Known other = dice.recent(sweeps, 3);
        jobs = other.jobs();
        indexes = jobs.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
        spec.setAfterEach(BatchIds.sweepText(other.id())).clearInputs();
      }
    } else if (RowSetting.anyIn(options) || Lengths.areGiven(options) || dice.oneIn(4)) {
      stage(at, sweep.addAllColumns(COLUMNS), count);
    } else if (dice.may(PRODUCT, 2) || spec.getImage().contains("{")) {
      Axis.Builder axis = Axis.newBuilder().setName("x");
      IntStream.range(0, count).forEach(i -> axis.addValues(dice.of("a", "b", "v" + i)));
      sweep.addColumns("x").addProduct(axis);
    }
    OrderReply reply = mix.order(at, TestPartition.sweep(spec, sweep.setIndexes(indexes)));
    added(at, reply, jobs, spec.getOutputsCount() > 0);
  }

  /** One of a few, so that single jobs come to share batches. */
  JobSpec.Builder sharedSpec() {
    return dice.asOneOf(3, () -> settings(false));
  }

  private JobSpec.Builder settings(boolean sweep) {
    JobSpec.Builder spec = TestPartition.spec().setQueue(mix.queue());
    spec.setPriority(dice.oneIn(4) ? 1 : 0)
        .setSlots(dice.oneIn(5) ? 2 : 1)
        .setMemoryMib(dice.oneIn(5) ? 100 : 0);
    if (dice.may(ONCE, 3)) {
      spec.setAtMostOnce(true);
    } else {
      if (dice.has(RETRIES) && !dice.oneIn(4)) {
        spec.setRetries(1 + dice.below(3));
      }
      if (dice.has(MARATHON)) {
        spec.setRetries(dice.of(3, 30, 200));
      }
      if (dice.may(RETRIES, 4)) {
        spec.addRetryOn(2).setRetryOnLimit(dice.below(3));
      }
      if (dice.may(SLICES, 2) && sweep) {
        spec.setSliceMs(1_000).setCheckpointSignal("TERM");
      }
      if (dice.may(GROW, 2)) {
        spec.setMemoryMib(dice.of(100, 100, 0)).setMemoryUpToMib(dice.of(150, 400, 1000));
      }
    }
    if (dice.oneIn(4)) {
      spec.addSkipOn(77);
    }
    if (dice.oneIn(5)) {
      spec.setCheckpointSignal("TERM").setPreempt(dice.oneIn(2));
    }
    if (dice.may(POOLS, 2)) {
      spec.setPool("pool");
    }
    if (dice.may(RESOURCES, 2)) {
      spec.putUse("gpu", 1 + dice.below(2));
    }
    if (dice.may(RESOURCES, 2)) {
      spec.putRequire(dice.of("rig", "os"), dice.of("1", "2"));
    }
    if (dice.may(SETUP, 2)) {
      spec.setSetupScript("setup");
    }
    if (dice.may(IMAGES, 2)) {
      spec.setImage(sweep && !dice.oneIn(3) ? "image-{x}" : "image");
    }
    if (dice.may(PASSED_ON, 2)) {
      spec.setName("name").setTimeoutMs(dice.of(0, 1_000)).setSaveTimeMs(1_000).setSilenceMs(1_000);
      spec.setCwd("/").setFinallyScript("finally").setOnTimeoutScript("dump");
      spec.putEnv("A", "a").putTags("x", "a").addSecrets("S").addPerJobEnv("A");
    }
    return spec;
  }

  JobSpec.Builder spec(boolean sweep) {
    JobSpec.Builder spec = settings(sweep);
    spec.setKeepCheckpoint(dice.may(SAVES, 3));
    if (dice.may(REPORTS, 2)) {
      spec.addReports("r.xml").addAllMaySkip(dice.oneIn(4) ? List.of("a") : List.of());
    }
    if (dice.may(FILES, 2)) {
      spec.addOutputs("out");
    }
    if (dice.may(FILES, 4)) {
      spec.addOutputsOnFailure("core")
          .setKeepLog(dice.of(KeepLog.KEEP_LOG_ALWAYS, KeepLog.KEEP_LOG_FAILED));
    }
    if (dice.may(PASSED_ON, 4)) {
      spec.setFilesDigest(Mix.SHA).setTimedFilesDigest(Mix.SHA);
    }
    if (!mix.known.isEmpty() && dice.may(AFTER, 6)) {
      spec.setAfter(idOf(dice.recent(mix.known, 4))).setAfterAny(dice.oneIn(2));
    }
    if (dice.may(NOTIFY, 3)) {
      spec.setNotify("hook");
    }
    List<Known> sources = mix.known.stream().filter(Known::files).toList();
    if (!sources.isEmpty() && dice.has(FILES) && dice.may(AFTER, 3)) {
      String id = idOf(dice.any(sources));
      spec.addInputs(Input.newBuilder().setName("in").setJob(id)).addAfterAll(id);
    }
    while (!mix.known.isEmpty() && dice.may(AFTER, 3)) {
      String id = idOf(dice.recent(mix.known, 4));
      if (dice.oneIn(3)) {
        spec.addAfterEnded(id);
      } else {
        spec.addAfterAll(id);
      }
    }
    return spec;
  }

  private String idOf(Known batch) {
    return BatchIds.isSweep(batch.id()) && !dice.oneIn(3)
        ? BatchIds.sweepText(batch.id())
        : new JobId(batch.id(), mix.anyIndex(batch)).toString();
  }

  private void added(int at, OrderReply reply, RoaringBitmap jobs, boolean files) {
    if (reply.getRuling() == Ruling.RULING_ACCEPTED) {
      mix.known.add(new Known(reply.getBatches(0), jobs, files));
      if (reply.getNotice() != 0 && !dice.oneIn(5)) {
        mix.deliverAll(at);
      }
    }
  }

  private void stage(int home, SweepDefinition.Builder sweep, int count) {
    sweep.setRowsId(ByteString.copyFromUtf8("%016x".formatted(dice.anyLong())));
    SettingColumns settings = new SettingColumns(sweep.getOptions(), COLUMNS);
    int variety = dice.of(1, 2, 2, 3);
    for (int page = 0; page * 64 < count; page++) {
      StagePages.Builder stage = StagePages.newBuilder().setRowsId(sweep.getRowsId());
      Map<String, RoaringBitmap> groups = new TreeMap<>();
      List<Row> rows = new ArrayList<>();
      for (int index = page * 64 + 1; index <= Math.min(count, page * 64 + 64); index++) {
        int seconds = dice.of(0, 1, 10, 10, 100, 1000);
        List<String> row =
            List.of(
                List.of("1", "2", "").get(dice.below(variety)),
                List.of("100M", "200M", "").get(dice.below(variety)),
                List.of("0", "1", "").get(dice.below(variety)),
                seconds == 0 ? "" : seconds + "s",
                dice.of("a", "b", "c"));
        rows.add(Row.newBuilder().addAllValues(row).build());
        groups.computeIfAbsent(settings.combination(row), _ -> new RoaringBitmap()).add(index);
        if (Lengths.areGiven(sweep.getOptions())) {
          stage.addLengths(seconds == 0 ? Lengths.UNKNOWN : Lengths.of(seconds * 1000L));
        }
      }
      if (RowSetting.anyIn(sweep.getOptions())) {
        groups.forEach(
            (key, jobs) -> stage.getGroupsBuilder().putByCombination(key, Codecs.encode(jobs)));
      }
      stage.addNumbers(page).addAllPages(TestPartition.pages(rows));
      int at = sweep.getSpread() ? JobId.partitionOfPage(home, page, mix.partitions) : home;
      mix.order(at, Order.newBuilder().setStage(stage));
    }
  }

  void rerun() {
    List<Known> sweeps = mix.known.stream().filter(it -> BatchIds.isSweep(it.id())).toList();
    if (sweeps.isEmpty() || !dice.has(RERUNS)) {
      return;
    }
    Known original = dice.recent(sweeps, 4);
    int home = BatchIds.home(original.id());
    Part part = mix.part(home, original.id());
    ScanQuery.Builder scan = ScanQuery.newBuilder();
    scan.getScopeBuilder()
        .setBatch(original.id())
        .getFilterBuilder()
        .putWhere(
            "state",
            dice.of(
                "failed",
                "failed,cancelled",
                "failed,cancelled,succeeded",
                "queued,running,failed"));
    RoaringBitmap jobs = new RoaringBitmap();
    for (int at = 0; at < mix.partitions && !part.getMissing(); at++) {
      ByteString found = mix.query(at, Query.newBuilder().setSelect(scan)).getBitmap();
      jobs.or(found.isEmpty() ? new RoaringBitmap() : Codecs.bitmap(found));
    }
    if (jobs.isEmpty()) {
      return;
    }
    JobSpec.Builder spec = part.getHeader().getSpec().toBuilder();
    SweepDefinition.Builder sweep =
        part.getHeader().getSweep().toBuilder().setRerunOf(original.id());
    if (dice.oneIn(5)) {
      spec.setPriority(2);
      sweep.getOptionsBuilder().clearPriorityColumn();
    }
    JobChanges changes = dice.oneIn(3) ? mix.changes(spec.getAtMostOnce()) : Changes.NONE;
    Changes.apply(changes, spec);
    Changes.apply(changes, sweep);
    if (dice.oneIn(4) && sweep.getColumnsCount() > 0) {
      String column = dice.any(sweep.getColumnsList());
      sweep.putOverrides(
          column, Map.of("m", "300M", "e", "5s", "x", "z").getOrDefault(column, "3"));
    }
    sweep.clearSharesTestsWith().setRerunChanges(changes).clearIndexes();
    sweep.setIndexBitmap(Codecs.encode(jobs)).setTotal(jobs.getCardinality());
    NewBatch.Builder batch =
        NewBatch.newBuilder().setHeader(BatchHeader.newBuilder().setSpec(spec).setSweep(sweep));
    added(
        home,
        mix.order(home, Order.newBuilder().setSubmit(Submit.newBuilder().addBatches(batch))),
        jobs,
        original.files());
  }
}
