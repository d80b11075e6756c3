package squall.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryUseTest {
  private static final int CHILDREN = 8;

  @Test
  void pagesCountOnceThoughThoseWhoShareThemExitDuringTheCount() throws Exception {
    String script =
        "exec 3<&0; x=$(head -c 20000000 /dev/zero | tr '\\0' a)\n"
            + "(read y <&3) &\n".repeat(CHILDREN)
            + "echo ready; wait; read y";
    Process parent = new ProcessBuilder("sh", "-c", script).start();
    try {
      assertThat(parent.inputReader().readLine()).isEqualTo("ready");
      List<ProcessHandle> all = new ArrayList<>(parent.children().toList());
      all.add(parent.toHandle());
      long wholeKib = MemoryUse.kib(Lists.transform(all, it -> (int) it.pid()));

      List<Integer> dying =
          Lists.transform(
              all,
              next -> {
                all.subList(0, all.indexOf(next)).forEach(MemoryUseTest::kill);
                return (int) next.pid();
              });
      assertThat(MemoryUse.kib(dying)).isBetween(15_000L, wholeKib * 11 / 10);
    } finally {
      parent.getOutputStream().close();
      parent.destroyForcibly();
    }
  }

  private static void kill(ProcessHandle process) {
    if (process.destroyForcibly()) {
      await().until(() -> !process.isAlive());
    }
  }
}
