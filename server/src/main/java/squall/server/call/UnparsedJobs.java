package squall.server.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import squall.api.JobSpec;
import squall.api.SubmitRequest;

/**
 * Leaves the jobs of a submission unparsed, since most of each is usually known already. They are
 * unknown fields meanwhile, so on the wire the request is the same.
 */
public final class UnparsedJobs {
  private static final int JOBS = SubmitRequest.JOBS_FIELD_NUMBER;
  private static final int JOB_TAG = JOBS << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private UnparsedJobs() {}

  /** Parses a request of any type. */
  public static Message parseRequest(Message prototype, ByteString bytes) throws IOException {
    if (!(prototype instanceof SubmitRequest)) {
      return prototype.getParserForType().parseFrom(bytes);
    }
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    SubmitRequest.Builder request = SubmitRequest.newBuilder();
    UnknownFieldSet.Field.Builder jobs = UnknownFieldSet.Field.newBuilder();
    for (int at = 0, tag; (tag = in.readTag()) != 0; at = in.getTotalBytesRead()) {
      if (tag == JOB_TAG) {
        jobs.addLengthDelimited(in.readBytes());
      } else {
        in.skipField(tag);
        request.mergeFrom(bytes.substring(at, in.getTotalBytesRead()));
      }
    }
    return request
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(JOBS, jobs.build()).build())
        .build();
  }

  /** Its serialized jobs, however the request was made. Nothing has checked these bytes. */
  public static List<ByteString> of(SubmitRequest request) {
    return request.getJobsCount() > 0
        ? request.getJobsList().stream().map(JobSpec::toByteString).toList()
        : request.getUnknownFields().getField(JOBS).getLengthDelimitedList();
  }
}
