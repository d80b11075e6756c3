package squall.server.jobs.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import squall.api.Job;
import squall.api.ObjectRef;
import squall.api.Result;
import squall.core.model.Codecs;
import squall.core.proto.EncodedJob;

/** Jobs cross the front as bytes. Parsing each and writing it again would take most of its loop. */
public final class Encoded {
  private Encoded() {}

  /** On the wire it is a job like any other. Only its outermost fields are told apart. */
  public static Job asReply(EncodedJob job) {
    return as(Job.getDefaultInstance(), job.getJob());
  }

  /** The same for a message of any type. */
  @SuppressWarnings("unchecked") // A message's builder makes its own type.
  static <T extends Message> T as(T type, ByteString message) {
    try {
      CodedInputStream bytes = message.newCodedInput();
      bytes.enableAliasing(true);
      return (T)
          type.newBuilderForType().setUnknownFields(UnknownFieldSet.parseFrom(bytes)).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Of a job that is {@linkplain #asReply as a reply}. */
  public static ObjectRef fileListOf(Job job) {
    return fileListIn(resultOf(job));
  }

  public static ObjectRef fileListOf(EncodedJob job) {
    return fileListIn(field(job.getJob(), Job.RESULT_FIELD_NUMBER));
  }

  private static ObjectRef fileListIn(ByteString result) {
    ByteString list = field(result, Result.FILE_LIST_FIELD_NUMBER);
    return list.isEmpty() ? ObjectRef.getDefaultInstance() : Codecs.parse(ObjectRef.parser(), list);
  }

  /** Adds more fields to the result of such a job, and copies no bytes. */
  public static Job withInResult(Job job, ByteString more) {
    var result = UnknownFieldSet.Field.newBuilder().addLengthDelimited(resultOf(job).concat(more));
    UnknownFieldSet.Builder fields = job.getUnknownFields().toBuilder();
    fields.addField(Job.RESULT_FIELD_NUMBER, result.build());
    return job.toBuilder().setUnknownFields(fields.build()).build();
  }

  private static ByteString resultOf(Job job) {
    return ByteString.copyFrom(
        job.getUnknownFields().getField(Job.RESULT_FIELD_NUMBER).getLengthDelimitedList());
  }

  /** A message within a message, which may come in parts, or nothing. */
  private static ByteString field(ByteString message, int number) {
    try {
      CodedInputStream in = message.newCodedInput();
      in.enableAliasing(true);
      ByteString parts = ByteString.EMPTY;
      for (int tag; (tag = in.readTag()) != 0; ) {
        if (WireFormat.getTagFieldNumber(tag) == number) {
          parts = parts.concat(in.readBytes());
        } else {
          in.skipField(tag);
        }
      }
      return parts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static EncodedJob of(Job job) {
    return EncodedJob.newBuilder().setIndex(job.getIndex()).setJob(job.toByteString()).build();
  }

  /** On the wire it is a field of jobs like any other. */
  public static UnknownFieldSet asField(int number, List<EncodedJob> jobs) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    jobs.forEach(job -> field.addLengthDelimited(job.getJob()));
    return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
  }
}
