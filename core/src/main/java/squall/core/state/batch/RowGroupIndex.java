package squall.core.state.batch;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.RowSetting;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.RowGroups;
import squall.core.proto.Staged;
import squall.core.proto.SweepDefinition;
import squall.core.state.TableKeys;
import squall.core.state.queue.Bucket;

/**
 * Lists staged rows by their slots, memory and priority, in the store, beside the rows themselves.
 * So a sweep is split by those without reading a row. Each call that staged rows has one record.
 */
public final class RowGroupIndex {
  private final Store store;

  public RowGroupIndex(Store store) {
    this.store = store;
  }

  /**
   * Lists only the rows of the pages named, since others were stored before and must not change.
   */
  void add(ByteString rowsId, RowGroups groups, List<Integer> newPages) {
    if (groups.getByCombinationCount() == 0 || newPages.isEmpty()) {
      return;
    }
    RoaringBitmap newRows = new RoaringBitmap();
    for (long page : newPages) {
      newRows.add(page * Limits.ROWS_IN_PAGE + 1, (page + 1) * Limits.ROWS_IN_PAGE + 1);
    }
    Set<String> combinations = new LinkedHashSet<>(combinations(rowsId));
    int known = combinations.size();
    RowGroups.Builder fresh = RowGroups.newBuilder();
    for (var group : new TreeMap<>(groups.getByCombinationMap()).entrySet()) {
      RoaringBitmap rows = RoaringBitmap.and(Codecs.bitmap(group.getValue()), newRows);
      if (!rows.isEmpty()) {
        fresh.putByCombination(group.getKey(), Codecs.encode(rows));
        if (combinations.size() <= Limits.ROW_COMBINATIONS) {
          combinations.add(group.getKey());
        }
      }
    }
    store.put(TableKeys.rowGroups(rowsId, newPages.getFirst()), fresh.build().toByteArray());
    if (combinations.size() > known) {
      store.put(
          TableKeys.combinations(rowsId),
          Staged.newBuilder().addAllCombinations(combinations).build().toByteArray());
    }
  }

  /** As in {@link Staged}. */
  List<String> combinations(ByteString rowsId) {
    byte[] stored = store.get(TableKeys.combinations(rowsId));
    return stored == null ? List.of() : Codecs.parse(Staged.parser(), stored).getCombinationsList();
  }

  /** A new sweep's jobs, by where they are to wait. A rerun may have replaced a column's values. */
  public Map<Bucket.Kind, RoaringBitmap> split(Batch batch, RoaringBitmap jobs) {
    SweepDefinition sweep = batch.header().getSweep();
    JobSpec defaults =
        JobSpec.newBuilder()
            .setSlots(batch.slots())
            .setMemoryMib(batch.spec().getMemoryMib())
            .setPriority(batch.spec().getPriority())
            .build();
    Map<String, RoaringBitmap> byCombination = new HashMap<>();
    store.scan(
        TableKeys.rowGroups(sweep.getRowsId(), 0),
        TableKeys.rowGroups(sweep.getRowsId(), Integer.MAX_VALUE),
        (_, stored) -> {
          Codecs.parse(RowGroups.parser(), stored)
              .getByCombinationMap()
              .forEach(
                  (combination, rows) ->
                      byCombination.merge(combination, Codecs.bitmap(rows), RowGroupIndex::join));
          return true;
        });
    Map<Bucket.Kind, RoaringBitmap> kinds = new TreeMap<>(Bucket.Kind.ORDER);

    byCombination.forEach(
        (combination, rows) -> {
          rows.and(jobs);

          kinds.merge(kind(defaults, sweep, combination), rows, RowGroupIndex::join);
        });
    // Their rows had expired when the sweep arrived, so they are about to be cancelled.
    RoaringBitmap unlisted =
        RoaringBitmap.andNot(jobs, RoaringBitmap.or(kinds.values().iterator()));
    kinds.merge(Bucket.Kind.ofRow(defaults), unlisted, RowGroupIndex::join);
    return kinds;
  }

  private static Bucket.Kind kind(JobSpec defaults, SweepDefinition sweep, String combination) {
    return Bucket.Kind.ofRow(
        RowSetting.applyAll(
            defaults.toBuilder(),
            sweep.getOptions(),
            setting -> {
              String replaced =
                  Columns.lookUp(sweep.getOverridesMap(), setting.column(sweep.getOptions()));
              return replaced != null ? replaced : setting.cellIn(combination);
            }));
  }

  private static RoaringBitmap join(RoaringBitmap own, RoaringBitmap more) {
    own.or(more);
    return own;
  }
}
