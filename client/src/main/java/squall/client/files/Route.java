package squall.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.client.SquallException;

/**
 * An address whose failures can be told from an outage of the store.
 *
 * @param check asks a server to try that store now
 */
record Route(Address address, boolean writes, Supplier<Reached> check) implements Address {
  /**
   * What a server has found at the end of this way.
   *
   * @param earlierStore empty unless it is another store than the one to which new objects go
   * @param probe makes a signed request like this way's. It is null unless the store is S3
   */
  record Reached(boolean works, String earlierStore, @Nullable BooleanSupplier probe) {
    static final Reached NOTHING = new Reached(false, "", null);
    static final Reached THE_STORE = new Reached(true, "", null);
  }

  /** Has a transfer that takes this way watch it, if it can hang. */
  Route watchedBy(Transfer transfer) {
    if (address instanceof FolderAddress folder) {
      transfer.watch(folder.root(), this);
    }
    return this;
  }

  @Override
  public InputStream get(long offset, long bytes) throws IOException {
    try {
      return address.get(offset, bytes);
    } catch (StoreUnavailableException e) {
      throw e.on(this);
    }
  }

  @Override
  public String put(Part part, Streams.Stream stream) throws IOException {
    try {
      return address.put(part, stream);
    } catch (StoreUnavailableException e) {
      throw e.on(this);
    }
  }

  @Override
  public boolean isReachable(boolean toWrite) {
    return address.isReachable(toWrite);
  }

  /**
   * It looks before and after a server does, since the store may come or go at any time. A store
   * that forbids one machine is reachable from it, and only a signed address shows the difference.
   */
  void requireNotCutOff(StoreUnavailableException failure) throws CutOffException {
    try {
      BooleanSupplier probe = failure.forbidden ? check.get().probe() : null;
      BooleanSupplier serves = probe != null ? probe : () -> isReachable(writes);
      Reached reached = serves.getAsBoolean() ? Reached.NOTHING : check.get();
      if (reached.works() && !serves.getAsBoolean()) {
        throw new CutOffException(
            String.valueOf(failure.getMessage()), reached.earlierStore(), serves);
      }
    } catch (SquallException e) {
      // They cannot reach it either, or cannot be asked.
    }
  }
}
