#!/bin/sh
# Has the real tools write the reports in this folder. $GTEST is where GoogleTest is installed.
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cp -r "$here/sources/." "$work" && cd "$work" || exit
mkdir -p src/test/java
mv BoardTest.java.txt src/test/java/BoardTest.java
mv test_board.py.txt test_board.py
mv pom.xml.txt pom.xml

pytest --junitxml="$here/pytest.xml"
mvn -q test -Dsurefire.rerunFailingTestsCount=1 -DtrimStackTrace
grep -v '<property ' target/surefire-reports/TEST-BoardTest.xml >"$here/surefire.xml"
c++ -I "$GTEST/include" -L "$GTEST/lib" -Wl,-rpath,"$GTEST/lib" board.cc -lgtest -lgtest_main
./a.out --gtest_output=xml:"$here/googletest.xml"
cmake . && ctest --output-junit "$here/ctest.xml"
sed -i 's/hostname="[^"]*"/hostname="lab"/' "$here"/*.xml

perl t/board.t >"$here/test-more.tap" 2>&1
prove >"$here/prove.tap" 2>&1
prove --verbose >"$here/prove-verbose.tap" 2>&1
prove --verbose --timer --jobs 2 t/good.t t/lab.t >"$here/prove-passed.tap" 2>&1
