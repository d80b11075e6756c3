package squall.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;

/**
 * A place for named objects, which other machines reach by address. Any thread may call. Only the
 * methods that throw may block, and they throw {@link NoSuchFileException} for what is not there.
 */
public interface Bucket extends Closeable {
  /** For how long an address is good. */
  Duration ADDRESS_LIFE = Duration.ofMinutes(5);

  /**
   * An object, or an upload in parts that has not been finished.
   *
   * @param writtenMs by the bucket's own clock
   * @param multipartId empty for an object
   */
  record Item(String name, long bytes, long writtenMs, String multipartId) {}

  /** Items in no order. One that is there all along is listed. */
  interface Listing extends Closeable {
    /** Up to 1,000 more, or none at the end. */
    List<Item> next() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  /** Makes the place if need be, and if that is allowed. */
  void create() throws IOException;

  void write(String name, byte[] data) throws IOException;

  /** Fewer bytes if the object ends first. */
  byte[] read(String name, long offset, int bytes) throws IOException;

  Item stat(String name) throws IOException;

  Listing list(String prefix);

  Listing listUnfinished(String prefix);

  /** Up to 1,000. One that is gone already is no error. */
  void delete(List<Item> items) throws IOException;

  /** Where a machine that has it mounted finds an object. Empty unless it is mounted. */
  String localPath(String name);

  /** Whether even an object of one part is begun and finished. */
  boolean finishesEveryUpload();

  /** Gives the ID of an upload in parts. */
  String begin(String name, long bytes) throws IOException;

  /** It may be repeated. */
  void finish(String name, String multipartId, List<String> etags) throws IOException;

  /** Makes sure that the addresses of the next few seconds are signed with valid keys and dates. */
  default void prepareToSign() throws IOException {}

  /** Whether an address to upload to can sign the MD5 of what it takes. */
  boolean signsMd5();

  /** Writes an object through an address that signs no MD5, and sends one. False if refused. */
  boolean takesUnsignedMd5(String name, byte[] data) throws IOException;

  /** Parts count from 1. With no ID, the address is for the whole object. The MD5 may be empty. */
  String uploadAddress(String name, String multipartId, int part, long bytes, byte[] md5);

  /**
   * An address that lasts an hour, for an object that anyone may read. Empty unless the bucket can
   * refuse a machine that reaches it.
   */
  default String probeAddress(String name) {
    return "";
  }

  /** The same, by which anyone may write that object, with these bytes and no others. */
  default String writeProbeAddress(String name, byte[] data) {
    return "";
  }

  /** {@code saveAs} may be empty. */
  String downloadAddress(String name, String saveAs);
}
