#include "exchange/batch.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tidewright::exchange {
namespace {

TEST(Batch, KeepsItsLettersWholeAndInOrderAndCopiesNoLargeSharedBody) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    Batch all;
    Bytes expected(sizeof(FrameHeader));
    std::vector<SharedView> large;
    for (int batches = round % 4; batches > 0; --batches) {
      Batch batch;
      for (std::size_t letters = random() % 5; letters > 0; --letters) {
        const Bytes head(random() % 3, std::byte(random()));
        const SharedView body(Bytes(random() % 2 * (random() % 3000), std::byte(random())));
        const Envelope envelope{static_cast<std::uint32_t>(head.size() + body.size())};
        const bool is_shared = random() % 4 != 0;
        batch.add(envelope, head, is_shared ? Body(body) : Body(body.view()));
        if (is_shared && body.size() >= 2 * KiB) large.push_back(body);
        for (const ByteView part : {bytes_of(envelope), ByteView(head), body.view()}) append(expected, part);
      }
      all.add(std::move(batch));
    }
    EXPECT_EQ(sizeof(FrameHeader) + all.letter_bytes(), expected.size());
    const Bytes joined = Batch(all).joined();
    EXPECT_TRUE(std::ranges::equal(std::span(joined).subspan(sizeof(FrameHeader)),
                                   std::span(expected).subspan(sizeof(FrameHeader))));
    const Frame frame = std::move(all).frame({});
    const auto place_of = [](const SharedView& piece) { return piece.view().data(); };
    for (const SharedView& body : large)
      EXPECT_EQ(std::ranges::count(frame.pieces, place_of(body), place_of), 1);
  }
}

}  // namespace
}  // namespace tidewright::exchange
