package squall.replication.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.World;
import squall.replication.store.BufferedKeyspace;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryOutcome;

class DirectoryMachineTest {
  @ParameterizedTest
  @ValueSource(strings = {"ffff", "", "7801"})
  void bytesThatAreNoChangeAreRefusedAndChangeNothing(String hex) {
    var store = new World(1).addHost("a").start().openStore();
    List<Directory> published = new ArrayList<>();
    var machine =
        new DirectoryMachine(new BufferedKeyspace(store, new StoreKeys(0, 1)), published::add);
    List<ByteString> answers = new ArrayList<>();

    ByteString outcome = machine.apply(2, ByteString.fromHex(hex), true).getFirst();
    machine.query(ByteString.fromHex(hex), answers::add);

    assertThat(DirectoryMachine.parse(DirectoryOutcome.parser(), outcome).getRefusal())
        .isNotEmpty();
    assertThat(published).containsOnly(Directory.getDefaultInstance());
    assertThat(answers).containsExactly(ByteString.EMPTY);
  }
}
