#include "store/paper_files.hpp"

#include <gtest/gtest.h>

namespace tidewright::store {
namespace {

TEST(DeedFile, MendingMakesItWholeWhateverTwoBitsWereFlipped) {
  constexpr JobId job = 7;
  constexpr ClusterId cluster = 3;
  const Deed deed{Bytes(8, std::byte{1}), Bytes(8, std::byte{2}), {Rank::open}};
  Filed none;
  const Bytes sound = pages_to_add(deed, none, job, cluster);
  for (std::size_t first = 0; first < sound.size(); ++first) {
    for (std::size_t second = first + 1; second < sound.size(); ++second) {
      Bytes file = sound;
      for (const std::size_t place : {first, second}) file[place] ^= std::byte{4};
      const Deed left = deed_file_in(file, job, cluster).deed;
      Filed filed{!left.definition.empty(), left.stamp};
      append(file, pages_to_add(deed, filed, job, cluster));
      const Deed mended = deed_file_in(file, job, cluster).deed;
      ASSERT_EQ(mended.definition, deed.definition) << first << " " << second;
      ASSERT_EQ(mended.record, deed.record) << first << " " << second;
    }
  }
}

}  // namespace
}  // namespace tidewright::store
