package squall.client.files;

import com.google.common.base.Strings;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import squall.api.Destination;
import squall.api.FinishUploadRequest;
import squall.api.NewObject;
import squall.api.ObjectsGrpc;
import squall.api.Uploader;
import squall.client.SquallException;

/** One object on its way to the store. It remembers the parts that have arrived. */
final class OutgoingObject {
  private static final String LOST = "(lost)";

  private final NewObject request;
  private final Content content;
  private final Transfer transfer;
  private final Map<Integer, String> etags = new ConcurrentSkipListMap<>();
  private final UploadRecord record;
  private Destination destination;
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

  /** What to ask for, to get addresses for the next round. */
  NewObject request() {
    if (lostParts) {
      lostParts = false;
      etags.keySet().forEach(part -> transfer.advance(-bytesOf(part)));
      etags.clear();
      destination = Destination.getDefaultInstance();
    }
    return request.toBuilder().setMultipartId(destination.getMultipartId()).build();
  }

  /** A step for each part that is still to go. */
  List<Streams.Step> parts(Destination fresh, Function<String, Address> addresses) {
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
        steps.add(stream -> send(part, addresses.apply(fresh.getUrls(part)), stream));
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

  private void send(int part, Address address, Streams.Stream stream) throws IOException {
    long offset = part * destination.getPartBytes();
    try {
      String etag = address.put(content, offset, bytesOf(part), stream);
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
