<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="1" failures="2" skipped="2" tests="7" time="0.070" timestamp="2027-01-08T16:28:38.774268+00:00" hostname="lab"><testcase classname="test_board" name="test_echo[&lt;a&amp;b&gt;]" time="0.001" /><testcase classname="test_board" name="test_echo[gr\xf6\xdfe]" time="0.000" /><testcase classname="test_board" name="test_crc" time="0.001"><failure message="AssertionError: assert 195 == 7&#10; +  where 195 = sum(b'ab')">def test_crc() -&gt; None:
&gt;       assert sum(b"ab") == 7
E       AssertionError: assert 195 == 7
E        +  where 195 = sum(b'ab')

test_board.py:21: AssertionError</failure></testcase><testcase classname="test_board" name="test_radio" time="0.001"><skipped type="pytest.skip" message="no radio">/tmp/tmp.Olbxf29IvG/test_board.py:25: no radio</skipped></testcase><testcase classname="test_board" name="test_known" time="0.000"><skipped type="pytest.xfail" message="known" /></testcase><testcase classname="test_board" name="test_twice" time="0.000"><failure message="Failed: no answer">@pytest.mark.usefixtures("stuck")
    def test_twice() -&gt; None:
&gt;       pytest.fail("no answer")
E       Failed: no answer

test_board.py:34: Failed</failure></testcase><testcase classname="test_board" name="test_twice" time="0.000"><error message="failed on teardown with &quot;OSError: [Errno 16] the board is stuck&quot;">@pytest.fixture
    def stuck() -&gt; Iterator[None]:
        """Fails in its teardown."""
        yield
&gt;       raise OSError(16, "the board is stuck")
E       OSError: [Errno 16] the board is stuck

test_board.py:12: OSError</error></testcase></testsuite></testsuites>