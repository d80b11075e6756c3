package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

/** The compiler keeps each module to what its pom.xml declares, and this keeps those in order. */
class ModuleOrderTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void eachModuleDependsOnlyOnThoseAboveIt() throws Exception {
    List<String> above = new ArrayList<>();
    for (String module : select(ROOT, "/project/modules/module")) {
      assertThat(dependencies(module, "true()")).as(module).isSubsetOf(above);
      above.add(module);
    }
    assertThat(above).startsWith("messages", "api", "core").endsWith("cli");
  }

  @Test
  void rulesAndConsensusKnowNothingOfEachOther() throws Exception {
    assertThat(reach("core")).containsExactly("api");
    assertThat(reach("replication")).containsExactly("platform");
  }

  @Test
  void clientWorkerAndRigUseOnlyWhatUsersCan() throws Exception {
    assertThat(reach("client")).containsExactly("api");
    assertThat(reach("worker")).containsExactlyInAnyOrder("api", "client");
    assertThat(reach("rig")).containsExactlyInAnyOrder("api", "client", "worker");
  }

  /** The modules that one needs at run time, directly or not. */
  private static Set<String> reach(String module) throws Exception {
    Set<String> reached = new HashSet<>();
    for (String dependency : dependencies(module, "not(scope='test')")) {
      reached.add(dependency);
      reached.addAll(reach(dependency));
    }
    return reached;
  }

  /** A module's generated messages count as part of it. */
  private static List<String> dependencies(String module, String condition) throws Exception {
    String path = "/project/dependencies/dependency[groupId='squall' and %s]/artifactId";
    List<String> artifacts = new ArrayList<>();
    for (Path folder : List.of(ROOT.resolve(module), ROOT.resolve("messages").resolve(module))) {
      if (Files.exists(folder)) {
        artifacts.addAll(select(folder, path.replace("%s", condition)));
      }
    }
    return artifacts.stream()
        .map(artifact -> artifact.replaceAll("^squall-|-messages$", ""))
        .filter(dependency -> !dependency.equals(module))
        .distinct()
        .toList();
  }

  private static List<String> select(Path folder, String xpath) throws Exception {
    var builder = DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder();
    var pom = builder.parse(folder.resolve("pom.xml").toFile());
    var nodes =
        (NodeList)
            XPathFactory.newInstance().newXPath().evaluate(xpath, pom, XPathConstants.NODESET);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(i -> nodes.item(i).getTextContent())
        .toList();
  }
}
