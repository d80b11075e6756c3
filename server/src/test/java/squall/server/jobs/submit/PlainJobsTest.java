package squall.server.jobs.submit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Row;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.core.model.Codecs;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.Page;
import squall.server.call.Refusal;
import squall.server.call.UnparsedJobs;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.Specs;

class PlainJobsTest {
  private static final Token TOKEN = Token.newBuilder().setName("team").build();

  private final SharedSettings shared = new SharedSettings();
  private final Random random = new Random(1);

  @Test
  void anySplitGivesTheSameJobAndTheDigestOfEarlierReleases() {
    for (int i = 0; i < 2_000; i++) {
      JobSpec job = anyJob();
      Order.Builder order = order(job);
      NewBatch single = order.getSubmit().getBatches(0);
      JobSpec complete = Specs.complete(job, "", TOKEN).build();

      ByteString shared = single.getHeader().getSpec().toByteString();
      ByteString whole = shared.concat(single.getHeader().getSharedEnv()).concat(single.getJob());
      assertThat(Codecs.parse(JobSpec.parser(), whole)).isEqualTo(complete);
      assertThat(order.getDigest()).isEqualTo(digestOfBatch(complete));
    }
  }

  @Test
  void harnessesThatTakeTurnsSoonSendOnlyWhatIsEachJobsOwn() {
    Set<ByteString> settings = new HashSet<>();
    for (int i = 0; i < 300; i++) {
      JobSpec.Builder job = JobSpec.newBuilder().addCommand("test").putEnv("SEED", "" + i);
      job.putEnv("BUILD", "build " + i / 9);
      for (int variable = 0; variable < 40; variable++) {
        job.putEnv("SETTING_" + variable, "as harness %d likes it".formatted(i % 3));
      }
      NewBatch single = order(job.build()).getSubmit().getBatches(0);
      if (i >= 30) {
        settings.add(single.getSettingsId());
        assertThat(single.getJob().size()).isLessThan(50);
      }
    }
    assertThat(settings).hasSize(3);
  }

  /** Other libraries may repeat a name, leave out an empty value, or write the value first. */
  @Test
  void aJobMeansWhatProtobufSaysHoweverItsBytesAreLaidOutOrDamaged() {
    List<ByteString> oddVariables =
        Stream.of("3a040a025631", "3a071201780a025632", "3a00", "3a87000a025633120178")
            .map(ByteString::fromHex)
            .toList();
    int refused = 0;
    for (int i = 0; i < 3_000; i++) {
      ByteString odd = oddVariables.get(random.nextInt(oddVariables.size()));
      ByteString more = i % 2 == 0 ? odd : anyJob().toByteString();
      byte[] bytes = anyJob().toByteString().concat(more).toByteArray();
      if (i % 3 == 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      ByteString job = ByteString.copyFrom(bytes);
      ByteString expected = digestOrNothing(() -> digestOfBatch(checked(job)));

      assertThat(digestOrNothing(() -> order(job).getDigest())).isEqualTo(expected);
      refused += expected.isEmpty() ? 1 : 0;
    }
    assertThat(refused).isBetween(500, 1_500);
  }

  @Test
  void aJobThatFollowsItsLikeMeansWhatProtobufSaysHoweverItIsDamaged() {
    // Nothing; a long tag; a long length; an empty word; a NUL; bad UTF-8; another scheduler's
    // index.
    List<ByteString> oddWords =
        Stream.of("", "8a000161", "0a810061", "0a00", "0a0100", "0a01ff")
            .map(ByteString::fromHex)
            .collect(Collectors.toList());
    oddWords.add(JobSpec.newBuilder().addCommand("$SLURM_ARRAY_TASK_ID").build().toByteString());
    int alike = 0;
    int refused = 0;
    for (int i = 0; i < 3_000; i++) {
      JobSpec first = anyJob();
      byte[] bytes =
          oddWords
              .get(i % 2 == 0 ? 0 : random.nextInt(oddWords.size()))
              .concat(first.toByteString())
              .toByteArray();
      if (i % 3 == 0) {
        bytes[random.nextInt(Math.min(16, bytes.length))] = (byte) random.nextInt();
      }
      ByteString third = ByteString.copyFrom(bytes);
      // An empty field means nothing, but has its job parsed whole.
      ByteString empty =
          Codecs.withField(
              JobSpec.getDefaultInstance(), JobSpec.QUEUE_FIELD_NUMBER, ByteString.EMPTY);
      ByteString like = first.toByteString();

      ByteString expected =
          digestOrNothing(() -> order(like, like, empty.concat(third)).build().toByteString());
      assertThat(digestOrNothing(() -> order(like, like, third).build().toByteString()))
          .isEqualTo(expected);
      refused += expected.isEmpty() ? 1 : 0;
      alike += Codecs.parse(Order.parser(), expected).getSubmit().getBatchesCount() == 1 ? 1 : 0;
    }
    assertThat(alike).isGreaterThan(1_000);
    assertThat(refused).isGreaterThan(1_000);
  }

  @Test
  void onlyAJobThatIsUnlikeBothItsNeighboursIsSingle() {
    ByteString[] jobs =
        Stream.of("a", "b", "b", "b", "c", "b", "d", "d", "b")
            .map(
                name -> JobSpec.newBuilder().addCommand("run").setName(name).build().toByteString())
            .toArray(ByteString[]::new);

    assertThat(order(jobs).getSubmit().getBatchesList())
        .map(batch -> batch.getJob().isEmpty() ? "batch of " + batch.getCount() : "single")
        .containsExactly("single", "batch of 3", "single", "single", "batch of 2", "single");
  }

  private static JobSpec checked(ByteString bytes) {
    JobSpec job = JobParts.parse(bytes);
    Specs.checkCommand(job);
    return PlainJobs.settings(job, "", TOKEN).addAllCommand(job.getCommandList()).build();
  }

  private static ByteString digestOrNothing(Supplier<ByteString> digest) {
    try {
      return digest.get();
    } catch (Refusal _) {
      return ByteString.EMPTY;
    }
  }

  private static ByteString digestOfBatch(JobSpec complete) {
    Row command = Row.newBuilder().addAllValues(complete.getCommandList()).build();
    return new Digest()
        .add(complete.toBuilder().clearCommand().build())
        .add(1)
        .add(Page.newBuilder().addRows(command.toByteString()).build().toByteArray())
        .finish();
  }

  private Order.Builder order(JobSpec job) {
    return order(job.toByteString());
  }

  private Order.Builder order(ByteString... jobs) {
    SubmitRequest keyed = SubmitRequest.newBuilder().setKey("key").build();
    ByteString wire = ByteString.EMPTY;
    for (ByteString job : jobs) {
      wire = wire.concat(Codecs.withField(keyed, SubmitRequest.JOBS_FIELD_NUMBER, job));
    }
    try {
      SubmitRequest request = (SubmitRequest) UnparsedJobs.parseRequest(keyed, wire);
      assertThat(request.getKey()).isEqualTo("key");
      LateRefusal late = new LateRefusal();
      Order.Builder order = PlainJobs.order(request, TOKEN, shared, late);
      if (late.reason() != null) {
        throw Refusal.Kind.INVALID.because(late.reason());
      }
      return order;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JobSpec anyJob() {
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .addCommand("run")
            .addCommand("é".repeat(random.nextInt(100)))
            .setPriority(random.nextInt(3) - 1)
            .setName(random.nextBoolean() ? "" : "case " + random.nextInt());
    if (random.nextInt(4) == 0) {
      job.addSecrets("S").addRetryOn(75).putRequire("rack", "a").setTimeoutMs(1L << 33);
    }
    if (random.nextInt(8) == 0) {
      job.setSetupScript("true");
    }
    random.ints(random.nextInt(3), 0, 9).forEach(tag -> job.putTags("ü" + tag, "" + tag));
    List<Integer> variables = IntStream.range(0, 30).boxed().collect(Collectors.toList());
    Collections.shuffle(variables, random);
    for (int variable : variables.subList(0, random.nextBoolean() ? 30 : random.nextInt(30))) {
      String value = variable % 7 == 0 ? "x".repeat(random.nextInt(200)) : "shared value";
      job.putEnv("V" + variable, value);
    }
    return job.build();
  }
}
