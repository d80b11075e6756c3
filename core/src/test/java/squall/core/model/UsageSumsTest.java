package squall.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.core.proto.UsageEntry;

class UsageSumsTest {
  @Test
  void anyNumberOfQueuesTakesBoundedRoomAndLeavesTeamsTotalsExact() {
    UsageSums sums = new UsageSums(10);
    for (int i = 1; i <= 10_000; i++) {
      sums.add(
          UsageEntry.newBuilder()
              .setTeam(i % 2 == 0 ? "even" : "")
              .setName("q" + i)
              .setSlotMs(i)
              .setJobs(1)
              .build());
    }

    List<UsageEntry> entries = sums.entries();
    assertThat(entries).hasSize(12).map(UsageEntry::getName).contains("q10000", "q9991");
    List<UsageEntry> even = entries.stream().filter(it -> it.getTeam().equals("even")).toList();
    assertThat(even.stream().mapToLong(UsageEntry::getSlotMs).sum()).isEqualTo(5_000L * 5_001);
    assertThat(even.stream().mapToLong(UsageEntry::getJobs).sum()).isEqualTo(5_000);
  }
}
