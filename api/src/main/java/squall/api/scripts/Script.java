package squall.api.scripts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static squall.api.scripts.shell.Arguments.SHELL;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.File;
import squall.api.TextFiles;
import squall.api.scripts.shell.ShellCode;

/**
 * Text that a job runs.
 *
 * @param name what messages call it
 * @param text for a file, one character for each byte
 */
public record Script(String name, String text, boolean isShell) {
  private static final String BYTE_ORDER_MARK = "(?:\\xEF\\xBB\\xBF|\\xFF\\xFE|\\xFE\\xFF)";
  private static final Pattern SHEBANG = Pattern.compile(BYTE_ORDER_MARK + "?#! */");
  static final Pattern SHELL_SHEBANG = Pattern.compile(SHEBANG + ".*\\b" + SHELL + "\\b(?!/)");
  private static final Pattern SHELL_NAME =
      Pattern.compile("\\.(" + SHELL + "|sbatch|slurm|pbs|sge|lsf)$");
  private static final Pattern OTHER_NAME =
      Pattern.compile("(\\.(py|pl|rb|[Rr]|jl|m|m?js|java|php|lua|tcl|mk)|[Mm]akefile)$");
  private static final Pattern COMMENT = Pattern.compile("^\\s*+(#|//).*|\\s#[^#\"']*+$");

  /** So much of a file shows whether it is a script. */
  private static final int HEAD_BYTES = 4_096;

  /** Empty unless the file's name or start shows that it is a script. */
  public static Optional<Script> of(File file) {
    ByteString data = file.getData();
    String head = data.substring(0, Math.min(HEAD_BYTES, data.size())).toString(ISO_8859_1);
    if (SHEBANG.matcher(head).lookingAt()) {
      return Optional.of(read(file, SHELL_SHEBANG.matcher(head).lookingAt()));
    }
    boolean isShell = SHELL_NAME.matcher(file.getPath()).find();
    return isShell || OTHER_NAME.matcher(file.getPath()).find()
        ? Optional.of(read(file, isShell))
        : Optional.empty();
  }

  /** For a file that Linux is to run. Throws IllegalArgumentException if it could not. */
  public static Script ofProgram(File file) {
    Script script = of(file).orElseGet(() -> read(file, true));
    Optional<String> problem = TextFiles.text(file.getData()).flatMap(TextFiles::savedOnWindows);
    if (problem.isPresent()) {
      throw new IllegalArgumentException(file.getPath() + " " + problem.get());
    }
    if (!script.text.startsWith("#!")) {
      throw new IllegalArgumentException(
          file.getPath() + " must begin with a line such as #!/bin/bash.");
    }
    return script;
  }

  private static Script read(File file, boolean isShell) {
    return new Script(file.getPath(), file.getData().toString(ISO_8859_1), isShell);
  }

  /** Whether it has this word outside its comments. */
  public boolean mentions(String word) {
    return linesWith(word).findAny().isPresent();
  }

  /** Its lines, without their comments, or those of other languages' code in a shell's. */
  public Stream<String> code() {
    String code = isShell ? ShellCode.read(text).withoutComments() : text;
    return code.lines().map(line -> COMMENT.matcher(line).replaceFirst(""));
  }

  public Stream<String> linesWith(String word) {
    if (!text.contains(word)) {
      return Stream.empty();
    }
    return code()
        .filter(line -> line.contains(word))
        .filter(Pattern.compile("(?<!\\w)" + Pattern.quote(word) + "(?!\\w)").asPredicate());
  }

  /** Roughly: it takes no account of quotes. */
  public Stream<String> statements() {
    return code().flatMap(Splitter.on(';').trimResults()::splitToStream);
  }
}
