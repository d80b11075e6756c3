<?xml version="1.0" encoding="UTF-8"?>
<testsuites tests="5" failures="1" disabled="1" errors="0" time="0." timestamp="2027-01-08T16:28:44.800" name="AllTests">
  <testsuite name="Board" tests="4" failures="1" disabled="1" skipped="1" errors="0" time="0." timestamp="2027-01-08T16:28:44.800">
    <testcase name="Boots" file="board.cc" line="3" status="run" result="completed" time="0." timestamp="2027-01-08T16:28:44.800" classname="Board" />
    <testcase name="Crc" file="board.cc" line="4" status="run" result="completed" time="0." timestamp="2027-01-08T16:28:44.800" classname="Board">
      <failure message="board.cc:4&#x0A;Expected equality of these values:&#x0A;  195&#x0A;  7&#x0A;" type=""><![CDATA[board.cc:4
Expected equality of these values:
  195
  7
]]></failure>
      <failure message="board.cc:4&#x0A;Value of: false&#x0A;  Actual: false&#x0A;Expected: true&#x0A;" type=""><![CDATA[board.cc:4
Value of: false
  Actual: false
Expected: true
]]></failure>
    </testcase>
    <testcase name="Radio" file="board.cc" line="5" status="run" result="skipped" time="0." timestamp="2027-01-08T16:28:44.800" classname="Board">
      <skipped message="board.cc:5&#x0A;no radio&#x0A;"><![CDATA[board.cc:5
no radio
]]></skipped>
    </testcase>
    <testcase name="DISABLED_Old" file="board.cc" line="6" status="notrun" result="suppressed" time="0." timestamp="1970-01-01T00:00:00.000" classname="Board" />
  </testsuite>
  <testsuite name="Bench" tests="1" failures="0" disabled="0" skipped="0" errors="0" time="0." timestamp="2027-01-08T16:28:44.800">
    <testcase name="Powers" file="board.cc" line="11" status="run" result="completed" time="0." timestamp="2027-01-08T16:28:44.800" classname="Bench" />
    <testcase name="" status="run" result="completed" classname="" time="0." timestamp="1970-01-01T00:00:00.000">
      <failure message="board.cc:9&#x0A;Failed&#x0A;the bench is stuck&#x0A;" type=""><![CDATA[board.cc:9
Failed
the bench is stuck
]]></failure>
    </testcase>
  </testsuite>
</testsuites>
