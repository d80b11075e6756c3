package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.core.TestPartition.spec;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Verb;
import squall.core.model.JobId;

class AgeTest {
  private final TestPartition shard = new TestPartition();

  /** See journal/bugs/released-job-loses-its-place.md. */
  @Test
  @Tag("known-issue")
  void aJobThatIsReleasedStartsBeforeYoungerOnes() {
    JobId old = shard.submitOne(spec());
    JobId young = shard.submitOne(spec());
    JobId youngest = shard.submitOne(spec());
    shard.act(old, Verb.VERB_HOLD);
    assertThat(shard.id(shard.lease())).isEqualTo(young);

    shard.act(old, Verb.VERB_RELEASE);

    List<JobId> order = shard.lease(2).stream().map(shard::id).toList();
    assertThat(order).containsExactlyInAnyOrder(old, youngest);
    assertThatThrownBy(() -> assertThat(order).as("by age").startsWith(old))
        .hasMessageContaining("by age");
  }
}
