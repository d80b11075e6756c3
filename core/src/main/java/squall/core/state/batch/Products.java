package squall.core.state.batch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import squall.api.Axis;
import squall.api.Limits;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.Page;
import squall.core.proto.SweepDefinition;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;

/**
 * The values of long products, in pages apart from their sweeps' headers. Every result and grant
 * reads a header, and only a few of a megabyte would fit the cache.
 */
public final class Products {
  private static final int BYTES_IN_HEADER = 1 << 10;

  private final Store store;
  private final ApplyContext now;
  private final PageCache cache;

  /** A scan asks for each of its windows, in a sweep and in its rerun. */
  private final Cache<Long, BatchHeader> wholes =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2).softValues().build();

  Products(Store store, ApplyContext now, PageCache cache) {
    this.store = store;
    this.now = now;
    this.cache = cache;
  }

  /** Stores a new sweep's long product, and returns its header without it. */
  public BatchHeader setApart(long sweep, BatchHeader header) {
    List<Axis> axes = header.getSweep().getProductList();
    if (now.format < 10
        || axes.stream().mapToLong(Axis::getSerializedSize).sum() <= BYTES_IN_HEADER
        || !Lists.transform(axes, Axis::getName).equals(header.getSweep().getColumnsList())) {
      return header;
    }
    BatchHeader.Builder light = header.toBuilder();
    light.getSweepBuilder().clearProduct();
    for (int axis = 0; axis < axes.size(); axis++) {
      List<ByteString> values = axes.get(axis).getValuesList().asByteStringList();
      light.getSweepBuilder().addAxisSizes(values.size());
      int page = 0;
      for (List<ByteString> some : Lists.partition(values, Limits.ROWS_IN_PAGE)) {
        byte[] bytes = Page.newBuilder().addAllRows(some).build().toByteArray();
        store.put(TableKeys.axisPage(sweep, axis, page++), bytes);
      }
    }
    return light.build();
  }

  /** A sweep's header with its product, wherever that is kept. */
  public BatchHeader whole(Batch sweep) {
    if (sweep.header().getSweep().getAxisSizesCount() == 0) {
      return sweep.header();
    }
    return wholes.asMap().computeIfAbsent(sweep.id, _ -> putTogether(sweep));
  }

  private BatchHeader putTogether(Batch sweep) {
    SweepDefinition light = sweep.header().getSweep();
    SweepDefinition.Builder whole = light.toBuilder().clearAxisSizes();
    for (int axis = 0; axis < light.getAxisSizesCount(); axis++) {
      Axis.Builder values = whole.addProductBuilder().setName(light.getColumns(axis));
      store.scan(
          TableKeys.axisPage(sweep.id, axis, 0),
          TableKeys.axisPage(sweep.id, axis + 1, 0),
          (_, page) -> {
            Codecs.parse(Page.parser(), page).getRowsList().forEach(values::addValuesBytes);
            return true;
          });
    }
    return sweep.header().toBuilder().setSweep(whole).build();
  }

  /** A job's value on each axis that is kept here. The last axis varies fastest. */
  List<String> row(Batch sweep, int index) {
    List<Integer> sizes = sweep.header().getSweep().getAxisSizesList();
    String[] row = new String[sizes.size()];
    int rest = index - 1;
    for (int axis = row.length - 1; axis >= 0; axis--) {
      int place = rest % sizes.get(axis);
      byte[] page = TableKeys.axisPage(sweep.id, axis, place / Limits.ROWS_IN_PAGE);
      row[axis] = cache.row(page, place % Limits.ROWS_IN_PAGE).toStringUtf8();
      rest /= sizes.get(axis);
    }
    return List.of(row);
  }

  public void delete(Batch sweep) {
    int axes = sweep.header().getSweep().getAxisSizesCount();
    if (axes > 0) {
      wholes.invalidate(sweep.id);
      store.deleteRange(TableKeys.axisPage(sweep.id, 0, 0), TableKeys.axisPage(sweep.id, axes, 0));
    }
  }
}
