package squall.server.jobs.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.ListJobsReply;
import squall.api.Sweep;
import squall.api.Token;
import squall.core.model.FieldCursor;

/**
 * Takes out of a reply the values of the variables that {@link Privacy} closes to its caller. It
 * goes by the reply's schema, and works on bytes, since that is how jobs cross the front.
 */
public record HiddenValues(Token token) {
  private static final byte[] HIDDEN = "(hidden)".getBytes(UTF_8);
  private static final byte[] MARK = JobSpec.newBuilder().setEnvHidden(true).build().toByteArray();
  private static final int MAP_VALUE = 2;
  private static final Descriptor SPEC = JobSpec.getDescriptor();
  private static final Descriptor VARIABLE =
      SPEC.findFieldByNumber(JobSpec.ENV_FIELD_NUMBER).getMessageType();
  private static final FieldDescriptor ENCODED_JOBS =
      ListJobsReply.getDescriptor().findFieldByNumber(ListJobsReply.ENCODED_JOBS_FIELD_NUMBER);
  private static final Set<Descriptor> ON_THE_WAY =
      Set.of(Job.getDescriptor(), Sweep.getDescriptor(), SPEC, VARIABLE);

  /** For a read that answers with jobs or sweeps. */
  public <T extends Message> Supplier<CompletableFuture<T>> in(
      Supplier<CompletableFuture<T>> read) {
    return Privacy.limits(token) ? () -> read.get().thenApply(this::hide) : read;
  }

  /** The same for a reply that is at hand. */
  public <T extends Message> T in(T reply) {
    return Privacy.limits(token) ? hide(reply) : reply;
  }

  private <T extends Message> T hide(T reply) {
    byte[] bytes = hide(reply.toByteArray(), reply.getDescriptorForType());
    return Encoded.as(reply, UnsafeByteOperations.unsafeWrap(bytes));
  }

  private byte[] hide(byte[] message, Descriptor type) {
    if (type.equals(SPEC) && Privacy.mayRead(token, queue(message))) {
      return message;
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream(message.length + HIDDEN.length);
    boolean hasVariables = false;
    for (FieldCursor at = new FieldCursor(message, 0); !at.isDone(); at.next()) {
      Descriptor held = heldIn(type.findFieldByNumber(at.number()));
      hasVariables |= VARIABLE.equals(held);
      if (type.equals(VARIABLE) && at.number() == MAP_VALUE) {
        out.writeBytes(field(MAP_VALUE, HIDDEN));
      } else if (held != null && ON_THE_WAY.contains(held)) {
        byte[] inner = Arrays.copyOfRange(message, at.body(), at.end());
        out.writeBytes(field(at.number(), hide(inner, held)));
      } else {
        out.write(message, at.start(), at.end() - at.start());
      }
    }
    if (hasVariables) {
      out.writeBytes(MARK);
    }
    return out.toByteArray();
  }

  private static @Nullable Descriptor heldIn(@Nullable FieldDescriptor field) {
    if (ENCODED_JOBS.equals(field)) {
      return Job.getDescriptor();
    }
    return field != null && field.getType() == FieldDescriptor.Type.MESSAGE
        ? field.getMessageType()
        : null;
  }

  private static String queue(byte[] spec) {
    String queue = "";
    for (FieldCursor at = new FieldCursor(spec, 0); !at.isDone(); at.next()) {
      if (at.number() == JobSpec.QUEUE_FIELD_NUMBER) {
        queue = new String(spec, at.body(), at.end() - at.body(), UTF_8);
      }
    }
    return queue;
  }

  private static byte[] field(int number, byte[] value) {
    byte[] field = new byte[CodedOutputStream.computeByteArraySize(number, value)];
    try {
      CodedOutputStream.newInstance(field).writeByteArray(number, value);
      return field;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
