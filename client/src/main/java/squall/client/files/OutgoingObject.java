package squall.client.files;

import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import squall.api.Destination;
import squall.api.FinishUploadRequest;
import squall.api.NewObject;
import squall.api.ObjectsGrpc;
import squall.api.Uploader;
import squall.client.SquallException;

/** One object on its way to the store. It remembers the parts that have arrived. */
final class OutgoingObject {
  private final NewObject request;
  private final Content content;
  private final Transfer transfer;
  private final Map<Integer, String> etags = new ConcurrentSkipListMap<>();
  private Destination destination = Destination.getDefaultInstance();
  private volatile int mostParts;
  private volatile boolean lostParts;
  private volatile boolean stored;

  OutgoingObject(NewObject.Builder request, Content content, Transfer transfer) {
    this.request = request.setBytes(content.bytes()).build();
    this.content = content;
    this.transfer = transfer;
    transfer.expect(content.bytes());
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
  List<Streams.Step> parts(Destination fresh, String folder) {
    destination = fresh;
    List<Streams.Step> steps = new ArrayList<>();
    for (int i = 0; i < fresh.getUrlsCount(); i++) {
      int part = i;
      if (!etags.containsKey(part)) {
        steps.add(stream -> send(part, Address.of(fresh.getUrls(part), folder), stream));
      }
    }
    return steps;
  }

  /** Call it once every part has gone. */
  void finish(Calls calls, Uploader uploader) throws StoreUnavailableException {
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
    try (InputStream bytes = content.open(offset, bytesOf(part))) {
      etags.put(part, address.put(offset, bytesOf(part), bytes, stream));
    } catch (Address.Absent e) {
      throw beginAgain("the upload of " + name() + " " + e.getMessage());
    }
    // Or a store that always loses the parts would seem to make progress for ever.
    if (etags.size() > mostParts) {
      mostParts = etags.size();
      stream.onSuccess();
    }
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
