package squall.client.files;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import squall.api.Destination;
import squall.api.FinishUploadRequest;
import squall.api.NewObject;
import squall.api.ObjectsGrpc;
import squall.api.Uploader;
import squall.client.SquallException;

/** One object on its way to the store. It remembers the parts that have arrived. */
final class OutgoingObject {
  private static final String LOST = "(lost)";

  private record Hashed(Part part, ByteString md5) {}

  /** Where a round's parts go. */
  interface Addresses {
    Address of(String url);

    /** Asks again for one object, which now has a part's checksum. */
    Destination ask(NewObject object) throws IOException;
  }

  private final NewObject request;
  private final Content content;
  private final Transfer transfer;
  private final Map<Integer, String> etags = new ConcurrentSkipListMap<>();
  private final UploadRecord record;
  private Destination destination;

  /** All of a small object, once it has been read for this round's request. */
  private volatile @Nullable Hashed whole;

  private volatile int mostParts;
  private volatile boolean lostParts;
  private volatile boolean stored;

  OutgoingObject(
      NewObject.Builder request, Content content, UploadRecord record, Transfer transfer) {
    this.record = record;
    this.request = request.setBytes(content.bytes()).build();
    this.content = content;
    this.transfer = transfer;
    transfer.expect(content.bytes());
    String name = Strings.nullToEmpty(record.get(request.getLabel() + " name"));
    String multipartId = Strings.nullToEmpty(record.get(name));
    destination = Destination.newBuilder().setName(name).setMultipartId(multipartId).build();
  }

  String name() {
    return destination.getName();
  }

  boolean isStored() {
    return stored;
  }

  long bytes() {
    return content.bytes();
  }

  /** Reads an object of one part, so that the next request gets its address at once. */
  void hashWhole(Streams.Stream stream) throws IOException {
    Part part = new Part(content, 0, content.bytes());
    whole = new Hashed(part, part.md5(stream));
  }

  /** What to ask for, to get addresses for the next round. */
  NewObject request() {
    if (lostParts) {
      lostParts = false;
      etags.keySet().forEach(part -> transfer.advance(-bytesOf(part)));
      etags.clear();
      destination = Destination.getDefaultInstance();
    }
    NewObject.Builder next = request.toBuilder().setMultipartId(destination.getMultipartId());
    Hashed hashed = whole;
    return (hashed == null ? next : next.putMd5(0, hashed.md5())).build();
  }

  /** A step for each part that is still to go. */
  List<Streams.Step> parts(Destination fresh, Addresses addresses) {
    if (!name().isEmpty() && !name().equals(fresh.getName())) {
      // Its parts and its multipart ID are another store's.
      lostParts = true;
      return List.of();
    }
    boolean isNew = name().isEmpty();
    destination = fresh;
    for (int part = 0; isNew && part < fresh.getUrlsCount(); part++) {
      if (record.get(key(part)) != null) {
        record.put(key(part), LOST);
      }
    }
    record.put(name(), fresh.getMultipartId());
    record.put(request.getLabel() + " name", name());
    List<Streams.Step> steps = new ArrayList<>();
    for (int i = 0; i < fresh.getUrlsCount(); i++) {
      int part = i;
      String earlier = record.get(key(part));
      if (earlier != null && !earlier.equals(LOST) && etags.putIfAbsent(part, earlier) == null) {
        transfer.advance(bytesOf(part));
      }
      if (!etags.containsKey(part)) {
        steps.add(stream -> send(part, addresses, stream));
      }
    }
    return steps;
  }

  /** Call it once every step has ended. If it is not stored then, it needs another round. */
  void finish(Calls calls, Uploader uploader) throws StoreUnavailableException {
    if (lostParts) {
      return;
    }
    if (!destination.getMultipartId().isEmpty()) {
      try {
        calls.call(
            ObjectsGrpc.getFinishUploadMethod(),
            FinishUploadRequest.newBuilder()
                .setUploader(uploader)
                .setName(name())
                .setMultipartId(destination.getMultipartId())
                .addAllEtags(etags.values())
                .build());
      } catch (SquallException e) {
        if (e.code() == Status.Code.NOT_FOUND) {
          throw beginAgain(String.valueOf(e.getMessage()));
        }
        throw e;
      }
    }
    stored = true;
  }

  private void send(int part, Addresses addresses, Streams.Stream stream) throws IOException {
    Hashed hashed = whole;
    whole = null;
    Part bytes =
        hashed != null
            ? hashed.part()
            : new Part(content, part * destination.getPartBytes(), bytesOf(part));
    String url = destination.getUrls(part);
    if (url.isEmpty()) {
      url = signedUrl(part, bytes.md5(stream), addresses);
    }
    try {
      String etag = addresses.of(url).put(bytes, stream);
      etags.put(part, etag);
      record.put(key(part), etag);
    } catch (Address.Absent e) {
      throw beginAgain("the upload of " + name() + " " + e.getMessage());
    }
    // Or a store that always loses the parts would seem to make progress for ever.
    if (etags.size() > mostParts) {
      mostParts = etags.size();
      stream.onSuccess();
    }
  }

  private String signedUrl(int part, ByteString md5, Addresses addresses) throws IOException {
    NewObject.Builder again = request.toBuilder().setMultipartId(destination.getMultipartId());
    Destination signed = addresses.ask(again.putMd5(part, md5).build());
    if (!signed.getName().equals(name())) {
      throw beginAgain("the store has changed");
    }
    return signed.getUrls(part);
  }

  private String key(int part) {
    return name() + " " + part;
  }

  private long bytesOf(int part) {
    long rest = content.bytes() - part * destination.getPartBytes();
    return part == destination.getUrlsCount() - 1 ? rest : destination.getPartBytes();
  }

  private StoreUnavailableException beginAgain(String why) {
    lostParts = true;
    return new StoreUnavailableException(why);
  }
}
