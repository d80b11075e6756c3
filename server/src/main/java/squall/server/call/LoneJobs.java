package squall.server.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import squall.api.SubmitRequest;

/**
 * Leaves the only job of a submission unparsed, since most of it is usually known already. It is an
 * unknown field meanwhile, so on the wire the request is the same.
 */
public final class LoneJobs {
  private static final int JOBS = SubmitRequest.JOBS_FIELD_NUMBER;
  private static final int JOB_TAG = JOBS << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private LoneJobs() {}

  /** Parses a request of any type. */
  public static Message parseRequest(Message prototype, ByteString bytes) throws IOException {
    if (!(prototype instanceof SubmitRequest)) {
      return prototype.getParserForType().parseFrom(bytes);
    }
    CodedInputStream in = bytes.newCodedInput();
    int jobs = 0;
    int start = 0;
    int body = 0;
    int end = 0;
    for (int at = 0, tag; jobs < 2 && (tag = in.readTag()) != 0; at = in.getTotalBytesRead()) {
      if (tag == JOB_TAG) {
        jobs++;
        start = at;
        int length = in.readRawVarint32();
        body = in.getTotalBytesRead();
        in.skipRawBytes(length);
        end = in.getTotalBytesRead();
      } else {
        in.skipField(tag);
      }
    }
    if (jobs != 1) {
      return SubmitRequest.parseFrom(bytes);
    }
    var job = UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes.substring(body, end));
    return SubmitRequest.newBuilder()
        .mergeFrom(bytes.substring(0, start))
        .mergeFrom(bytes.substring(end))
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(JOBS, job.build()).build())
        .build();
  }

  /** Empty if the request's jobs were parsed. Nothing has checked these bytes. */
  public static Optional<ByteString> of(SubmitRequest request) {
    List<ByteString> jobs = request.getUnknownFields().getField(JOBS).getLengthDelimitedList();
    return jobs.isEmpty() ? Optional.empty() : Optional.of(jobs.getFirst());
  }
}
