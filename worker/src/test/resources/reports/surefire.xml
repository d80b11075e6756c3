<?xml version="1.0" encoding="UTF-8"?>
<testsuite xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:noNamespaceSchemaLocation="https://maven.apache.org/surefire/maven-surefire-plugin/xsd/surefire-test-report.xsd" version="3.0.2" name="BoardTest" time="0.017" tests="5" errors="1" skipped="1" failures="1" flakes="1">
  <properties>
  </properties>
  <testcase name="crc" classname="BoardTest" time="0.068">
    <failure message="expected: &lt;7&gt; but was: &lt;195&gt;" type="org.opentest4j.AssertionFailedError"><![CDATA[org.opentest4j.AssertionFailedError: expected: <7> but was: <195>
	at BoardTest.crc(BoardTest.java:7)
]]></failure>
    <rerunFailure message="expected: &lt;7&gt; but was: &lt;195&gt;" type="org.opentest4j.AssertionFailedError">
      <stackTrace><![CDATA[org.opentest4j.AssertionFailedError: expected: <7> but was: <195>
	at BoardTest.crc(BoardTest.java:7)
]]></stackTrace>
    </rerunFailure>
  </testcase>
  <testcase name="link" classname="BoardTest" time="0.002">
    <flakyFailure message="expected: &lt;true&gt; but was: &lt;false&gt;" type="org.opentest4j.AssertionFailedError">
      <stackTrace><![CDATA[org.opentest4j.AssertionFailedError: expected: <true> but was: <false>
	at BoardTest.link(BoardTest.java:9)
]]></stackTrace>
    </flakyFailure>
  </testcase>
  <testcase name="boots" classname="BoardTest" time="0.031"/>
  <testcase name="flash" classname="BoardTest" time="0.01">
    <error message="worn out" type="java.lang.IllegalStateException"><![CDATA[java.lang.IllegalStateException: worn out
	at BoardTest.flash(BoardTest.java:8)
]]></error>
    <rerunError message="worn out" type="java.lang.IllegalStateException">
      <stackTrace><![CDATA[java.lang.IllegalStateException: worn out
	at BoardTest.flash(BoardTest.java:8)
]]></stackTrace>
    </rerunError>
  </testcase>
  <testcase name="radio" classname="BoardTest" time="0.0">
    <skipped message="no radio"/>
  </testcase>
</testsuite>
