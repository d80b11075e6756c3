package squall.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.grpc.Status;
import java.io.IOException;
import java.util.Set;
import squall.api.Attempt;
import squall.api.FailureBeforeCancel;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Result;

/**
 * A job as a server sent it, with the little that a download must know of each. Parsing is most of
 * a download's work, so this lets other threads do that, or none.
 *
 * @param bytes a serialized {@link Job}
 * @param hasFileList its result, or what it left at a cancel, names a list of files in the store
 * @param hasReport its result or a failed attempt has test cases
 */
public record ListedJob(
    ByteString bytes,
    String id,
    JobState state,
    int index,
    String filesDigest,
    boolean hasFileList,
    boolean hasReport,
    boolean unsettled) {
  private static final int FILE_LIST = 1;
  private static final int REPORT = 2;

  public static ListedJob of(Job job) {
    return of(job.toByteString());
  }

  static ListedJob of(ByteString bytes) {
    Job.Builder job = Job.newBuilder();
    String filesDigest = "";
    int parts = 0;
    try {
      CodedInputStream in = bytes.newCodedInput();
      for (int tag; (tag = in.readTag()) != 0; ) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case Job.ID_FIELD_NUMBER -> job.setId(in.readString());
          case Job.STATE_FIELD_NUMBER -> job.setStateValue(in.readEnum());
          case Job.INDEX_FIELD_NUMBER -> job.setIndex(in.readUInt32());
          case Job.SPEC_FIELD_NUMBER -> filesDigest = filesDigest(in, filesDigest);
          case Job.UNSETTLED_FIELD_NUMBER -> job.setUnsettled(in.readBool());
          case Job.RESULT_FIELD_NUMBER, Job.LEFT_AT_CANCEL_FIELD_NUMBER -> parts |= parts(in);
          case Job.ATTEMPTS_FIELD_NUMBER -> parts |= report(in, Attempt.REPORT_FIELD_NUMBER);
          case Job.FAILURE_BEFORE_CANCEL_FIELD_NUMBER ->
              parts |= report(in, FailureBeforeCancel.REPORT_FIELD_NUMBER);
          default -> in.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw damaged(e);
    }
    return new ListedJob(
        bytes,
        job.getId(),
        job.getState(),
        job.hasIndex() ? job.getIndex() : -1,
        filesDigest,
        (parts & FILE_LIST) != 0,
        (parts & REPORT) != 0,
        job.getUnsettled());
  }

  /** If not, its index is -1. */
  public boolean isOfASweep() {
    return index >= 0;
  }

  public boolean hasEnded() {
    return JobCounts.hasEnded(state);
  }

  public Job parse() {
    try {
      return Job.parseFrom(bytes);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** With only the fields of these numbers, which spares the time that the others take. */
  Job parse(Set<Integer> fields) {
    byte[] kept = bytes.toByteArray();
    int size = 0;
    try {
      CodedInputStream in = CodedInputStream.newInstance(kept);
      for (int start = 0, tag; (tag = in.readTag()) != 0; start = in.getTotalBytesRead()) {
        in.skipField(tag);
        if (fields.contains(WireFormat.getTagFieldNumber(tag))) {
          System.arraycopy(kept, start, kept, size, in.getTotalBytesRead() - start);
          size += in.getTotalBytesRead() - start;
        }
      }
      return Job.parser().parseFrom(kept, 0, size);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private static String filesDigest(CodedInputStream spec, String soFar) throws IOException {
    String digest = soFar;
    int outer = spec.pushLimit(spec.readRawVarint32());
    for (int tag; (tag = spec.readTag()) != 0; ) {
      if (WireFormat.getTagFieldNumber(tag) == JobSpec.FILES_DIGEST_FIELD_NUMBER) {
        digest = spec.readString();
      } else {
        spec.skipField(tag);
      }
    }
    spec.popLimit(outer);
    return digest;
  }

  private static int parts(CodedInputStream result) throws IOException {
    int found = 0;
    int outer = result.pushLimit(result.readRawVarint32());
    for (int tag; (tag = result.readTag()) != 0; result.skipField(tag)) {
      found |=
          switch (WireFormat.getTagFieldNumber(tag)) {
            case Result.FILE_LIST_FIELD_NUMBER -> FILE_LIST;
            case Result.REPORT_FIELD_NUMBER -> REPORT;
            default -> 0;
          };
    }
    result.popLimit(outer);
    return found;
  }

  private static int report(CodedInputStream message, int field) throws IOException {
    int found = 0;
    int outer = message.pushLimit(message.readRawVarint32());
    for (int tag; (tag = message.readTag()) != 0; message.skipField(tag)) {
      found |= WireFormat.getTagFieldNumber(tag) == field ? REPORT : 0;
    }
    message.popLimit(outer);
    return found;
  }

  private static SquallException damaged(IOException cause) {
    return new SquallException(Status.Code.DATA_LOSS, "A server sent a damaged job.", null, cause);
  }
}
