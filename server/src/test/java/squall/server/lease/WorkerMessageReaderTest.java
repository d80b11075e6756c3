package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import squall.api.LeaseRef;
import squall.api.Renewal;
import squall.api.Report;
import squall.api.WorkerMessage;
import squall.core.model.BatchIds;
import squall.core.model.JobId;

/** The reader finds in any bytes just what protobuf's parser does. */
class WorkerMessageReaderTest {
  private static final int PARTITIONS = 12;

  private final Random random = new Random(1);
  private int readInPlace;

  @Test
  void soundMessagesAreReadWholeAndMostOfTheirItemsInPlace() {
    int items = 0;
    for (int round = 0; round < 500; round++) {
      WorkerMessage message = draw();
      items += message.getReportsCount() + message.getRenewal().getLeasesCount();
      assertThat(read(message.toByteArray())).contains(message);
    }
    assertThat(readInPlace).isGreaterThan(items / 2);
  }

  @Test
  void damagedAndJoinedMessagesAreReadOrRefusedAsProtobufWould() {
    for (int round = 0; round < 30_000; round++) {
      byte[] bytes = draw().toByteString().concat(draw().toByteString()).toByteArray();
      for (int harm = random.nextInt(3); harm > 0; harm--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 40 : 256);
      }
      bytes = random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
      assertThat(read(bytes)).isEqualTo(parse(bytes));
    }
  }

  private WorkerMessage draw() {
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    message.getOfferBuilder().setSlots(random.nextInt(3));
    Renewal.Builder renewal = message.getRenewalBuilder().setId(random.nextInt(3));
    for (int i = random.nextInt(4); i > 0; i--) {
      renewal.addLeasesBuilder().setJobId(drawId()).setEpoch(random.nextInt(-1, 9));
    }
    if (random.nextBoolean()) {
      renewal.addDueBuilder().setJobId(drawId());
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      Report.Builder report = message.addReportsBuilder().setId(random.nextInt(300));
      if (random.nextInt(5) == 0) {
        report.getCompleteBuilder().setId(drawId()).setEpoch(1);
      } else {
        report
            .getCheckpointBuilder()
            .setId(drawId())
            .setEpoch(random.nextInt(9))
            .setSequence(random.nextLong(-1, 200))
            .setData(ByteString.copyFromUtf8("x".repeat(random.nextInt(9))));
      }
    }
    return message.build();
  }

  private String drawId() {
    long batch = BatchIds.of(random.nextInt(1, 999), 3, random.nextBoolean(), false);
    return random.nextInt(10) == 0 ? "übel" : new JobId(batch, random.nextInt(99)).toString();
  }

  private static Optional<WorkerMessage> parse(byte[] bytes) {
    try {
      return Optional.of(WorkerMessage.parseFrom(bytes));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Optional<WorkerMessage> read(byte[] bytes) {
    WorkerMessage.Builder items = WorkerMessage.newBuilder();
    var visitor =
        new WorkerMessageReader.Visitor() {
          @Override
          public void lease(JobId job, int epoch) {
            readInPlace++;
            lease(LeaseRef.newBuilder().setJobId(job.toString()).setEpoch(epoch).build());
          }

          @Override
          public void lease(LeaseRef unusual) {
            items.getRenewalBuilder().addLeases(unusual);
          }

          @Override
          public void checkpoint(long id, JobId job, int epoch, long sequence, ByteString data) {
            readInPlace++;
            items
                .addReportsBuilder()
                .setId(id)
                .getCheckpointBuilder()
                .setId(job.toString())
                .setEpoch(epoch)
                .setSequence(sequence)
                .setData(data);
          }

          @Override
          public void report(Report other) {
            items.addReports(other);
          }
        };
    try {
      WorkerMessage rest = WorkerMessageReader.read(bytes, PARTITIONS, visitor);
      return Optional.of(rest.toBuilder().mergeFrom(items.build()).build());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
