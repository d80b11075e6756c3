package squall.api.scripts.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShellCodeTest {
  /** Every command of these runs, so bash tells which they are. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "if p a; then X=1 p b; fi; ! p c",
        "x=$(p a \"$(p 'b )')\") `p c`",
        "cat <<E; p a\np no\n$(p b)\nE\np c",
        "cat <<-'E'\n$(p no) it's\n\tE\np a # it's; p no\np b#c",
        "case x in (p|x) p a ;& q) p b ;; esac; y=$(case x in x) p c;; esac); p d",
        "all=(p no # )\n $(p a)); [[ p && ( p > a ) ]] && p b",
        "f() { p a; }; function g { p b; }; f; g",
        "for p in p; do p a; done; for ((p = 0; p < 1; p++)); do p b; done",
        "echo $((1 << 2)) \\\n p no; ((p a) && p b)",
        "echo \"usage:\n p no\" 'p no' $'\\'; p no' ${x:-a; p no}; p a 2>&1 >/dev/null b",
        "cat <(p a) | { p b; } && time p c",
        "trap 'p a' EXIT; eval p b; bash -ec 'p c'; echo 'p d' | bash; bash <<E\np e\nE"
      })
  void itFindsTheCommandsThatBashRuns(String script) throws IOException {
    String start = "exec 9>&1 >/dev/null; p() { echo \"$*\" >&9; }; export -f p\n";
    Process bash = new ProcessBuilder("bash", "-c", start + script).start();
    List<String> run = new String(bash.getInputStream().readAllBytes(), UTF_8).lines().toList();

    assertThat(ShellCode.withInner(ShellCode.read(script).commands()))
        .map(Command::arguments)
        .filteredOn(it -> it.get(it.program()).equals("p"))
        .map(it -> it.joinedFrom(it.program() + 1).replace("${}", ""))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(run);
  }

  @Test
  void anyTextCanBeRead() {
    String[] pieces =
        ("( ) $( $(( (( ${ } { ` ' \" \\ \n ; ;; & | < << <( > # a a= $ [[ ]] if fi else case in"
                + " esac for do done sh -c eval ssh function 1")
            .split(" ", -1);
    Random random = new Random(5);
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder("first\n");
      random
          .ints(12, 0, pieces.length)
          .forEach(i -> text.append(pieces[i] + " ".repeat(random.nextInt(2))));
      String whole = text.toString().repeat(round % 500 == 0 ? 2_000 : 1);
      ShellCode code = ShellCode.read(whole);

      assertThat(ShellCode.withInner(code.commands()).get(0).arguments().words())
          .containsOnly("first");
      assertThat(code.withoutComments()).startsWith("first");
    }
  }
}
