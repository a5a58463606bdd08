#include "supply/read_window.hpp"

#include <gtest/gtest.h>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

TEST(ReadWindow, AFarServerGetsEveryStream) {
  ReadWindow window;
  EXPECT_EQ(window.size(1, 128), 128);
  window.note(ReadWindow::streams_for(65536, 20ms));
  EXPECT_EQ(window.size(1, 128), 128);
}

TEST(ReadWindow, ANearServerGetsFewThoughSomeReadsWaitedForACore) {
  ReadWindow window;
  window.note(ReadWindow::streams_for(65536, 80us));
  window.note(ReadWindow::streams_for(65536, 50ms));
  EXPECT_EQ(window.size(8, 128), 18);
  window.tick();
  window.note(ReadWindow::streams_for(65536, 50ms));
  EXPECT_EQ(window.size(8, 128), 18);
}

TEST(ReadWindow, ItOpensAgainOnceNothingComes) {
  ReadWindow window;
  window.note(ReadWindow::streams_for(65536, 80us));
  window.tick();
  window.tick();
  EXPECT_EQ(window.size(8, 128), 128);
}

}  // namespace
}  // namespace tidewright::supply
