# Reads the output of a piece of the selftest that failed. Prints the name of each test that failed, the
# first lines of its failure, and its place in the test's own file. It knows Maven, unittest, faults/ and Node.js.

function show(line) {
  sub(/^[ \t]+/, "", line)
  print "    " substr(line, 1, 200)
}

function end_test() {
  if (place != "") show(place)
  inside = traceback = shown = 0
  place = ""
}

function begin_test(name) {
  end_test()
  print "FAILED in " piece ": " name
  inside = 1
  named++
}

/^\[ERROR\] .* -- Time elapsed: .* <<< (FAILURE|ERROR)!$/ {
  sub(/^\[ERROR\] /, "")
  sub(/ -- Time elapsed: .*/, "")
  begin_test($0)
  next
}
/^\[ERROR\] Crashed tests:/ && !crashed++ {
  getline
  begin_test($2 ", whose JVM ended")
  next
}
/^(FAIL|FAILED|ERROR|UNEXPECTED SUCCESS): / {
  sub(/^[A-Z ]+: /, "")
  begin_test($0)
  next
}
/^✖ failing tests:/ { summary = 1; next }
summary && /^✖ / {
  sub(/^✖ /, "")
  begin_test($0)
  next
}

/^(\[(INFO|WARNING|ERROR)\]|Ran [0-9]+ test|=====|test at )/ { end_test() }
!inside || /^[ \t]*$/ || /^-----/ { next }

# Python's frames come before the message, and are indented more than it is.
/^ *Traceback \(most recent call last\):$/ { traceback = index($0, "T"); next }
traceback && match($0, /[^ ]/) > traceback {
  if (/File ".*\/test_[^\/]*\.py"/) place = $0
  next
}
/^[ \t]+at / {
  if (place == "" && /Test\.java:|\.test\.js:/) place = $0
  next
}
{ traceback = 0 }
shown++ < 5 { show($0) }

END {
  end_test()
  if (!named) print "FAILED in " piece ", which named no test. Its last lines are above."
}
