<?xml version="1.0" encoding="UTF-8"?>
<testsuite name="(empty)"
	tests="5"
	failures="1"
	disabled="1"
	skipped="2"
	hostname="lab"
	time="0"
	timestamp="2027-01-08T16:28:44"
	>
	<testcase name="boots" classname="boots" time="0.00126852" status="run">
		<properties/>
		<system-out></system-out>
	</testcase>
	<testcase name="crc" classname="crc" time="0.00120343" status="fail">
		<failure message="Failed"/>
		<properties/>
		<system-out>the sum is wrong
</system-out>
	</testcase>
	<testcase name="radio" classname="radio" time="0.00113458" status="notrun">
		<skipped message="SKIP_RETURN_CODE=77"/>
		<properties/>
		<system-out></system-out>
	</testcase>
	<testcase name="old" classname="old" time="0" status="disabled">
		<properties/>
		<system-out>Disabled</system-out>
	</testcase>
	<testcase name="unbuilt" classname="unbuilt" time="0" status="notrun">
		<skipped message="Unable to find executable"/>
		<properties/>
		<system-out>Unable to find executable: no-such-program</system-out>
	</testcase>
</testsuite>
