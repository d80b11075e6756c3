package squall.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;

/**
 * Walks a listing. The next page travels while this one is read, and no more is held.
 *
 * <p>A job is parsed only when its turn comes. A whole page of parsed jobs is ten times the size,
 * and lives just long enough for the garbage collector to copy it.
 */
final class JobPages extends AbstractIterator<Job> {
  private static final int STRIPES = 3;

  /** Read as an empty message, a reply keeps all its fields as bytes. */
  private static final MethodDescriptor<ListJobsRequest, Empty> LIST_UNPARSED =
      JobsGrpc.getListJobsMethod().toBuilder(
              JobsGrpc.getListJobsMethod().getRequestMarshaller(),
              ProtoUtils.marshaller(Empty.getDefaultInstance()))
          .build();

  private final SquallClient client;
  private final ListJobsRequest request;
  private Iterator<ByteString> page = Collections.emptyIterator();
  private @Nullable CompletableFuture<Empty> next;

  JobPages(SquallClient client, ListJobsRequest request) {
    this.client = client;
    this.request = request;
    this.next = client.callAsync(LIST_UNPARSED, request);
  }

  /**
   * A sweep's jobs in index order, read in stripes. A page can be asked for only when the last has
   * come, so on their own the partitions, the server and this client would each wait for the
   * others.
   */
  static Iterator<Job> striped(SquallClient client, ListJobsRequest request) {
    ListJobsRequest.Builder part =
        request.toBuilder().setStripes(STRIPES).setPageSize(request.getPageSize() / STRIPES);
    List<JobPages> stripes = new ArrayList<>();
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(new JobPages(client, part.setStripe(stripe).build()));
    }
    return Iterators.mergeSorted(stripes, Comparator.comparingInt(Job::getIndex));
  }

  @Override
  protected @Nullable Job computeNext() {
    while (!page.hasNext()) {
      if (next == null) {
        return endOfData();
      }
      Empty reply = SquallClient.await(next);
      page = field(reply, ListJobsReply.JOBS_FIELD_NUMBER).iterator();
      ByteString token =
          ByteString.copyFrom(field(reply, ListJobsReply.NEXT_PAGE_TOKEN_FIELD_NUMBER));
      next = token.isEmpty() ? null : fetch(token);
    }
    try {
      return Job.parseFrom(page.next());
    } catch (InvalidProtocolBufferException e) {
      throw new SquallException(Status.Code.DATA_LOSS, "A server sent a damaged job.", null, e);
    }
  }

  private static List<ByteString> field(Empty reply, int number) {
    return reply.getUnknownFields().getField(number).getLengthDelimitedList();
  }

  private CompletableFuture<Empty> fetch(ByteString token) {
    return client.callAsync(LIST_UNPARSED, request.toBuilder().setPageTokenBytes(token).build());
  }
}
