#include <gtest/gtest.h>

TEST(Board, Boots) {}
TEST(Board, Crc) { EXPECT_EQ(195, 7); EXPECT_TRUE(false); }
TEST(Board, Radio) { GTEST_SKIP() << "no radio"; }
TEST(Board, DISABLED_Old) {}

struct Bench : testing::Test {
  static void TearDownTestSuite() { FAIL() << "the bench is stuck"; }
};
TEST_F(Bench, Powers) {}
