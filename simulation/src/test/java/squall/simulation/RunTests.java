package squall.simulation;

import static java.util.stream.Collectors.toSet;
import static org.junit.platform.engine.discovery.ClassNameFilter.includeClassNamePatterns;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** For {@link PlantBugs}: runs a CLASS or a CLASS.METHOD, and names each test that fails. */
final class RunTests implements TestExecutionListener {
  private final String className;

  private RunTests(String className) {
    this.className = className;
  }

  public static void main(String[] args) {
    List<String> name = Splitter.on('.').splitToList(args[0]);
    var folders =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getProperty("squall.tests"))
            .map(Path::of)
            .filter(Files::isDirectory)
            .collect(toSet());
    PostDiscoveryFilter named =
        test ->
            FilterResult.includedIf(
                name.size() == 1 || method(test.getSource()).equals(name.getLast()));
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(selectClasspathRoots(folders))
            .filters(includeClassNamePatterns(".*\\." + name.getFirst()))
            .filters(named, TagFilter.excludeTags("known-issue"));
    LauncherFactory.create().execute(request.build(), new RunTests(name.getFirst()));
    System.exit(0);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (test.isTest() && result.getStatus() == TestExecutionResult.Status.FAILED) {
      System.out.println(PlantBugs.FAILED_TEST + className + "." + method(test.getSource()));
    }
  }

  private static String method(Optional<TestSource> source) {
    return source.orElse(null) instanceof MethodSource method ? method.getMethodName() : "";
  }
}
