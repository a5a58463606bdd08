// Damage to a deed or to a note of a deletion costs only what a checksum can no longer prove.
#include <gtest/gtest.h>

#include "store/paper_files.hpp"

namespace tidewright::store {
namespace {

constexpr JobId job = 0x1234'5678'9abc'def1;
constexpr ClusterId cluster = 0x9e37'79b9'7f4a'7c15, other_cluster = 0xd1b5'4a32'd192'ed03;

TEST(DamagedPapers, NoBitOfAPagesHeadCostsThePage) {
  const Deed deed{Bytes(300, std::byte{1}), Bytes(8, std::byte{2}), {Rank::done, 5}};
  Filed filed;
  Bytes sound = pages_to_add({.definition = deed.definition}, filed, job, cluster);
  const std::size_t second = sound.size();
  append(sound, pages_to_add(deed, filed, job, cluster));
  for (const std::size_t torn_bytes : {0, 5}) {
    for (std::size_t bit = 0; bit < 16 * 8; ++bit) {
      Bytes file = sound;
      for (const std::size_t head : {std::size_t{0}, second}) file[head + bit / 8] ^= std::byte{1} << bit % 8;
      append(file, ByteView(sound).first(torn_bytes));
      const Deed found = deed_file_in(file, job, cluster).deed;
      ASSERT_EQ(found.definition, deed.definition) << bit;
      ASSERT_EQ(found.stamp, deed.stamp) << bit;
    }
  }
}

TEST(DamagedPapers, NoDamagedByteCostsANoteOrMakesOne) {
  const std::set<JobId> jobs{7, job, ~job};
  const Bytes sound = burial_lines(jobs, cluster);
  for (std::size_t place = 0; place < sound.size(); ++place) {
    for (int value = 0; value < 256; value += 5) {
      Bytes file = sound;
      file[place] = static_cast<std::byte>(value);
      ASSERT_EQ(burials_in(file, cluster), jobs) << place << " " << value;
      ASSERT_TRUE(burials_in(file, other_cluster).empty()) << place << " " << value;
    }
  }
}

}  // namespace
}  // namespace tidewright::store
