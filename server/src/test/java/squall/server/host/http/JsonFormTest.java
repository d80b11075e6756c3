package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AdminGrpc;
import squall.api.FleetsGrpc;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.SubmitRequest;
import squall.api.json.JsonPrinter;
import squall.server.call.UnparsedJobs;

/** Holds our JSON against that of protobuf's own library, for every call of the API. */
class JsonFormTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final JsonFormat.Printer STOCK =
      JsonFormat.printer().alwaysPrintFieldsWithNoPresence();
  private static final List<Value> JSON_VALUES =
      List.of(
          Values.ofNull(),
          Values.of(7),
          Values.of(-1e-9),
          Values.of(false),
          Values.of(""),
          Values.of(List.of()),
          Values.of(List.of(Values.of(true), Values.ofNull())),
          Values.of(Structs.of("a", Values.of(Struct.getDefaultInstance()))));

  private final Random random = new Random(1);

  static Stream<Message> messages() {
    return Stream.of(
            JobsGrpc.getServiceDescriptor(),
            LeasesGrpc.getServiceDescriptor(),
            FleetsGrpc.getServiceDescriptor(),
            AdminGrpc.getServiceDescriptor())
        .flatMap(service -> service.getMethods().stream())
        .flatMap(call -> Stream.of(call.getRequestMarshaller(), call.getResponseMarshaller()))
        .map(type -> (Message) ((PrototypeMarshaller<?>) type).getMessagePrototype())
        .distinct();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200, 20_000})
  void aLoneJobIsReadToTheBytesThatNeedNoRewriting(int valueBytes) throws IOException {
    JobSpec job = JobSpec.newBuilder().addCommand("t").putEnv("A", "v".repeat(valueBytes)).build();
    SubmitRequest sent = SubmitRequest.newBuilder().addJobs(job).build();

    assertThat(
            UnparsedJobs.of((SubmitRequest) AsJson.request(sent, JsonFormat.printer().print(sent))))
        .containsExactly(job.toByteString());
  }

  /** Messages are made from the protocol's own description, so a new field cannot be missed. */
  @ParameterizedTest
  @MethodSource("messages")
  void everyFieldIsPrintedAsProtobufPrintsIt(Message prototype) throws IOException {
    for (int i = 0; i < 20; i++) {
      Message message = anyLike(prototype);
      String printed = new JsonPrinter(JsonPrinter.Numbers.STANDARD, 1).print(message).toString();

      assertThat(JSON.readTree(printed)).isEqualTo(JSON.readTree(STOCK.print(message)));
    }
  }

  @ParameterizedTest
  @MethodSource("messages")
  void everyFieldIsReadAsProtobufWritesIt(Message prototype) throws IOException {
    for (int i = 0; i < 20; i++) {
      Message message = anyLike(prototype);
      JsonFormat.Printer stock =
          i % 2 == 0 ? STOCK : STOCK.preservingProtoFieldNames().printingEnumsAsInts();
      String json = stock.print(message);
      Message.Builder expected = prototype.newBuilderForType();
      JsonFormat.parser().merge(json, expected);

      // A lone job is left as bytes.
      var read = AsJson.request(prototype, json).toByteString();
      assertThat(prototype.getParserForType().parseFrom(read)).isEqualTo(expected.build());
    }
  }

  @Test
  void messagesEndToEndArePrintedAsOne() throws IOException {
    Job.Builder first = Job.newBuilder().setEpoch(1);
    first.getSpecBuilder().addCommand("a").addRetryOn(-1).setQueue("q");
    Job.Builder second = Job.newBuilder().setEpoch(2);
    second.getSpecBuilder().addCommand("b").addRetryOn(3);
    byte[] both = first.build().toByteString().concat(second.build().toByteString()).toByteArray();

    var printer = new JsonPrinter(JsonPrinter.Numbers.STANDARD, 1).print(Job.getDescriptor(), both);

    assertThat(JSON.readTree(printer.toString()))
        .isEqualTo(JSON.readTree(STOCK.print(Job.parseFrom(both))));
  }

  private Message anyLike(Message prototype) throws IOException {
    return prototype
        .getParserForType()
        .parseFrom(fill(prototype.newBuilderForType()).toByteString());
  }

  private Message fill(Message.Builder message) {
    if (message instanceof Value.Builder json) {
      return json.mergeFrom(any(JSON_VALUES)).build();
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
      case STRING -> "\"é\n\\\u0001<😀" + random.nextInt();
      case BYTE_STRING -> ByteString.copyFromUtf8("é");
      case ENUM -> any(field.getEnumType().getValues());
      case MESSAGE -> fill(parent.newBuilderForField(field));
    };
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
