package squall.api.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Columns;
import squall.api.Files;
import squall.api.JobSpec;

class InlineCodeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '%',
      quoteCharacter = '~',
      textBlock =
          """
          sh,-c,echo {test} && false                    % bug #4711 % bug4711#2
          /bin/bash,-eo,pipefail,-c,run {TEST}          % a;true    % t.py::a-2
          timeout,9,bash,-lc,--,run "{test}"            % $(true)   % it's (a;b) #1
          bash,wrap.sh,sh,-c,run '{test}'               % it's      % "$a;b"
          bash,--init-file,env.sh,-c,run {test}         % a;true    % boot
          bash,--rcfile,/etc/rig,-i,-c,run {test}       % a;true    % boot
          docker,run,--entrypoint,sh,fw:4.2,-c,r {test} % a;true    % boot
          docker,run,--entrypoint=sh,fw:4.2,-c,r {test} % a;true    % boot
          su,-s,/bin/sh,ci.bot,-c,run {test}            % a;true    % boot
          sh,-c,x=$(run "{test}")                       % a$b       % a b;c
          sh,-c,trap 'rm x' 0; grep -e "a" "{test} b"   % a"b       % a b(1)
          sh,-c,awk '{print}' x; echo -e "is {test}."   % a"b       % a b(1)
          sh,-c,trap "rm {test}" EXIT                   % a b       % a
          sh,-c,eval "run {test}"                       % a b       % a
          sh,-c,echo "run {test}" | sh                  % a;true    % a
          sh,-c,$SHELL -c "run {test}"                  % a b       % a
          sh,-c,x=`run '{test}'`                        % a`b       % a b
          sh,-c,python3 -c "run('{test}')"              % it's      % a (b)
          sh,-c,echo is {test} && false                 % bug #4711 % bug 4711
          sh,-c,r() { eval "$@"; }; r "run {test}"      % a&true    % a
          sh,-c,c="run '{test}'"; eval "$c"             % it's      % a b
          sh,-c,eval "$(echo run "{test}")"             % a&true    % a
          sh,-c,eval "$(tool init)"; run "{test}"       % a$b       % a&b c
          python3,-c,run({test})                        % 2024-1-5  % -1.5e-3
          python3,-c,run({test})                        % 0 or 1    % Mode.FAST
          python3,-c,run(n={test})                      % [1-2]     % [1, -2]
          python3,-c,import {test}                      % a;b       % a.b
          python3,-c,os.system("run {test}")            % a;true    % a
          sh,-c,ssh rig "run '{test}'"                  % $a        % a b
          sh,-c,cd a && {test} > log; check             % run # 1   % run 'a' | tee b
          sh,-c,{test} --seed 1                         % true;     % ./boot
          sh,-c,run {test} 2>&1                         % boot cold % boot
          sh,-c,run {test} 2>&1                         % r*        % r.sh
          sh,-c,run {test} 2>&1                         % a[12]     % a+1
          sh,-c,x=$(run {test})                         % a b       % a
          sh,-c,cd $(pwd); bash r.sh "t/{test}.py"      % a"b       % a b[1]
          sh,-c,make -j$(nproc) && echo "is {test}"     % a"b       % a b
          sh,-c,echo "$(run "x" {test})"                % a b       % a
          sh,-c,ssh rig run "{test}"                    % a b       % a
          python3,-c,run('{test}')                      % \\bboot   % a b*
          python3,-c,seed={test}                        % 1;2       % [1, 2]
          perl,-e,run("{test}")                         % a@lab     % a b
          python3,-c,run('{test}')                      % it's      % a(1)
          ssh,-p,22,rig,--,run,{test}                   % a|true    % boot
          """)
  void aValueIsRefusedWhereItWouldBeSyntax(String command, String faulty, String sound) {
    List<String> words = Splitter.on(',').splitToList(command);

    assertThat(accepts(words, faulty)).isFalse();
    assertThat(accepts(words, sound)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '%',
      textBlock =
          """
          sh,-c,{test}
          bash,-c,set -e; cd build && exec {test}
          ssh,rig,{test}
          sh,-c,run "$1" ${TEST} {index},sh,{test}
          run,-c,{test}
          bash,run.sh,-c,{test} x
          python3,-m,pytest,-c,pytest.ini,-k,{test} x
          """)
  void wholeCommandsAndPlainArgumentsMayHoldAnything(String command) {
    assertThat(accepts(Splitter.on(',').splitToList(command), "a 'b' | \"$c\"; d # e")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run \\\n  {test}", "run <<END\n{test}\nEND", "all=(\n{test}\n)"})
  void aLineOfItsOwnNeedNotBeACommand(String script) {
    assertThat(accepts(List.of("bash", "-c", script), "$(true); true")).isFalse();
  }

  @Test
  void aRealShellTakesEveryAcceptedValueForText() throws IOException {
    List<String> before = List.of("", "\"a'\" ", "'\"' ", "\\\" ", "\"$(echo \"'\")\" ");
    List<String> places = List.of("{test}", "\"{test}\"", "'{test}'", "\"'{test}'\"", "x{test}");
    String letters = "ab #;&|<>()$`\\\"'\n=*?~";
    Random random = new Random(37);
    int accepted = 0;
    for (int round = 0; round < 600; round++) {
      String script =
          "printf %s "
              + before.get(random.nextInt(before.size()))
              + places.get(random.nextInt(places.size()))
              + " .; exit 3";
      StringBuilder value = new StringBuilder();
      random.ints(3, 0, letters.length()).forEach(i -> value.append(letters.charAt(i)));
      if (accepts(List.of("sh", "-c", script), value.toString())) {
        accepted++;
        assertThat(run(script, value.toString()))
            .as("%s with %s", script, value)
            .isEqualTo(run(script, "VALUE").replace("VALUE", value));
      }
    }
    assertThat(accepted).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x=$(printf %s. \"{test}\"); printf %s \"$x\"",
        "x=`printf %s. '{test}'`; printf %s \"$x\"",
        "eval \"printf %s. '{test}'\"",
        "sh -c 'printf %s. \"{test}\"'",
        "trap 'printf %s. \"{test}\"' EXIT",
        "sh <<E\nprintf %s. '{test}'\nE",
        "cat <<'E'\nit's {test}\nE",
        "# it's\ncase a in a) printf %s. \"${x:-{test}}\";; esac"
      })
  void soDoesEachShellThatReadsItAgain(String script) throws IOException {
    String expected = run(script, "VALUE");
    int accepted = 0;
    for (char letter : "= #;&|<>()$`\\\"'\n*~".toCharArray()) {
      String value = "a" + letter + "b";
      if (accepts(List.of("sh", "-c", script), value)) {
        accepted++;
        assertThat(run(script, value)).isEqualTo(expected.replace("VALUE", value));
      }
    }
    assertThat(accepted).isGreaterThan(4);
  }

  @Test
  void aShellIsNeitherAdvisedNorLetToReadAVariableThatIsNotAscii() {
    InlineCode code = new InlineCode(List.of("sh", "-c", "run {Prüfung}"), List.of("Prüfung"));
    JobSpec.Builder job =
        JobSpec.newBuilder().addAllCommand(List.of("sh", "-c", "run \"$SQUALL_PARAM_PRÜFUNG\""));
    JobScripts scripts = new JobScripts(Files.getDefaultInstance(), "");

    assertThatThrownBy(() -> code.checkRow(List.of("a;b")))
        .hasMessageContaining("--env 'VALUE={Prüfung}'");
    assertThatThrownBy(() -> scripts.check(job.build())).hasMessageContaining("not ASCII");
    scripts.check(job.setCommand(2, "run \"${SQUALL_PARAM_T}°C\"").build());
    scripts.check(job.setCommand(2, "echo \"$SQUALL_PARAM_T…\"").build());
  }

  @Test
  void aQuotedValueMayHaveABlankAfterATrap() {
    assertThat(accepts(List.of("sh", "-c", "trap \"rm x\" EXIT; echo \"{test}\""), "a b")).isTrue();
  }

  private static String run(String script, String value) throws IOException {
    String filled = Columns.fill(script, 1, Map.of("test", value));
    Process shell = new ProcessBuilder("sh", "-c", filled).redirectErrorStream(true).start();
    String printed = new String(shell.getInputStream().readAllBytes(), UTF_8);
    return printed + shell.onExit().join().exitValue();
  }

  private static boolean accepts(List<String> command, String value) {
    try {
      new InlineCode(command, List.of("seed", "test")).checkRow(List.of(";", value));
      return true;
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining("$SQUALL_PARAM_TEST");
      return false;
    }
  }
}
