#include "field/netcdf/helpers.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

#include "base/wire.hpp"

namespace tidewright::field::netcdf {
namespace {

using Answer = std::pair<std::size_t, pid_t>;

TEST(Helpers, AnswersComeInOrderAndThoseOfAHelperThatDiesAreWorkedOutHere) {
  const pid_t parent = getpid();
  Helpers helpers(32, [&](std::size_t piece) {
    if (piece == 9 && getpid() != parent) _exit(1);
    return wire::encode(Answer{piece, getpid()});
  });
  std::set<std::size_t> here;
  for (std::size_t piece = 0; piece < 32; ++piece) {
    const Answer answer = wire::decode<Answer>(helpers.next()).value();
    EXPECT_EQ(answer.first, piece);
    if (answer.second == parent) here.insert(piece);
  }
  EXPECT_EQ(here, (std::set<std::size_t>{9, 13, 17, 21, 25, 29}));
}

}  // namespace
}  // namespace tidewright::field::netcdf
