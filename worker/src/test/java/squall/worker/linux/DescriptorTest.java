package squall.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescriptorTest {
  @Test
  void aGapAmongTheLowNumbersIsOnlyOneSpareDescriptor() throws IOException {
    List<Descriptor> open = new ArrayList<>();
    try {
      while (open.size() < 300) {
        open.add(Descriptor.open(Path.of("/dev/null")));
      }
      long limit = open.getLast().number() + 1L;

      open.getFirst().close();
      assertThat(Descriptor.areFreeBelow(limit, 100)).isFalse();

      open.subList(0, 200).forEach(Descriptor::close);
      assertThat(Descriptor.areFreeBelow(limit, 100)).isTrue();
    } finally {
      open.forEach(Descriptor::close);
    }
  }
}
