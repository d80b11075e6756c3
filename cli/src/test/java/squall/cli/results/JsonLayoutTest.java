package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.NullValue;
import com.google.protobuf.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.cli.output.ProtoJson;

class JsonLayoutTest {
  private final Random random = new Random(1);

  /** The jobs are made from the protocol's own description, so a new field cannot be missed. */
  @Test
  void everyFieldOfAJobIsWrittenAsOtherCommandsWriteIt() throws IOException {
    for (int i = 0; i < 200; i++) {
      Job job = Job.parseFrom(fill(Job.newBuilder()).toByteString());
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      new JsonLayout().chunk(List.of(job)).writeTo(out);

      assertThat(out.toString(UTF_8)).isEqualTo(ProtoJson.toString(job) + "\n");
    }
  }

  private Message fill(Message.Builder message) {
    if (message instanceof Value.Builder json) {
      return json.setNullValue(NullValue.NULL_VALUE).build();
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      for (int times = random.nextInt(3); times > 0; times--) {
        if (field.isRepeated()) {
          message.addRepeatedField(field, anyValue(message, field));
        } else {
          message.setField(field, anyValue(message, field));
        }
      }
    }
    return message.build();
  }

  private Object anyValue(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt();
      case LONG -> random.nextLong();
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextDouble();
      case BOOLEAN -> random.nextBoolean();
      case STRING -> "\"é\n" + random.nextInt();
      case BYTE_STRING -> ByteString.copyFromUtf8("é");
      case ENUM -> any(field.getEnumType().getValues());
      case MESSAGE -> fill(parent.newBuilderForField(field));
    };
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
