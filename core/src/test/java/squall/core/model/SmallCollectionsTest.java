package squall.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SmallCollectionsTest {
  @Test
  void theyAnswerAsALinkedHashMapDoes() {
    Random random = new Random(1);
    for (int run = 0; run < 300; run++) {
      Map<Integer, Integer> model = new LinkedHashMap<>();
      Map<Integer, Integer> map = new SmallMap<>();
      Set<Integer> set = new SmallSet<>();
      for (int step = 0; step < 12; step++) {
        int key = random.nextInt(3);
        boolean had = model.containsKey(key);
        assertThat(List.of(set.contains(key), map.containsKey(key))).containsOnly(had);
        if (random.nextBoolean()) {
          assertThat(set.add(key)).isEqualTo(!had);
          assertThat(map.put(key, step)).isEqualTo(model.put(key, step));
        } else {
          assertThat(set.remove(key)).isEqualTo(had);
          assertThat(map.remove(key)).isEqualTo(model.remove(key));
        }
        assertThat(List.of(set.size(), map.size())).containsOnly(model.size());
        assertThat(List.copyOf(set)).isEqualTo(List.copyOf(model.keySet()));
        assertThat(List.copyOf(map.entrySet())).isEqualTo(List.copyOf(model.entrySet()));
      }
    }
  }
}
