use Test::More;
ok(1, 'boots # twice');
is(195, 7, 'crc');
SKIP: { skip 'no radio', 1 }
TODO: { local $TODO = 'known'; ok(0, 'sleep') }
subtest flash => sub { plan tests => 2; ok(1, 'erase'); ok(1, 'write') };
done_testing;
