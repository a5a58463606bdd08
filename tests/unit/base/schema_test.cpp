#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/seal.hpp"
#include "base/stored.hpp"

namespace tidewright {
namespace {

using testing::HasSubstr;

struct Early {
  std::int32_t offset = 7;
  std::string name;
  double dropped = 0;

  void fields(auto& visit) {
    visit(1, offset);
    visit(2, name);
    visit(3, dropped);
  }
};

struct Late {
  std::int32_t offset = 7;
  std::string name;
  std::optional<double> feature;
  std::vector<Early> features;
  std::uint64_t count = 5;

  void fields(auto& visit) {
    visit(1, offset);
    visit(2, name);
    visit.retired(3);
    visit(4, feature);
    visit(5, features);
    visit(100, count);
  }
};

struct Everything {
  enum class Colour : std::uint8_t { red, green };
  Colour colour = Colour::red;
  bool flag = true;
  std::array<std::array<double, 2>, 2> box{};
  std::vector<std::vector<std::int8_t>> lists;
  std::map<std::string, std::variant<double, bool, std::vector<double>>> named;
  Bytes bytes;
  std::optional<std::string> text;
  Early packed;

  void fields(auto& visit) {
    visit(1, colour);
    visit(2, flag);
    visit(3, box);
    visit(4, lists);
    visit(5, named);
    visit(6, bytes);
    visit(7, text);
    visit.compressed(8, packed);
  }
};

Everything everything() {
  return {Everything::Colour::green,
          false,
          {{{1, -0.0}, {3, 4}}},
          {{}, {-128, 0}, {}},
          {{"", false}, {"a", std::vector<double>{}}, {"b", 2.5}},
          Bytes(3),
          "",
          {0, "x"}};
}

TEST(Schema, KeepsEveryKindOfMemberEvenWhenItIsEmptyOrZero) {
  const Everything sent = everything();
  const Everything back = stored::decode<Everything>(stored::encode(sent)).value();
  EXPECT_EQ(std::tie(back.colour, back.flag, back.box, back.lists, back.named, back.bytes, back.text),
            std::tie(sent.colour, sent.flag, sent.box, sent.lists, sent.named, sent.bytes, sent.text));
  EXPECT_TRUE(std::signbit(back.box[0][1]));
  EXPECT_EQ(back.packed.offset, 0);
}

TEST(Schema, IsProtocolBuffers) {
  EXPECT_EQ(schema::encode(Late{-2, "a"}), [] {
    Bytes bytes;
    for (int byte : {0x08, 3, 0x12, 1, 0x61, 0xa0, 6, 5}) bytes.push_back(std::byte(byte));
    return bytes;
  }());
}

TEST(Schema, ALaterReaderGivesNewMembersTheirInitialValues) {
  const Late late = schema::decode<Late>(schema::encode(Early{-3, "jet", 1.5})).value();
  EXPECT_EQ(std::tie(late.offset, late.name, late.count), std::tuple(-3, "jet", 5));
  EXPECT_FALSE(late.feature);
}

TEST(Schema, AnEarlierReaderRefusesOnlyAFeatureThatIsUsed) {
  EXPECT_EQ(schema::decode<Early>(schema::encode(Late{.name = "jet", .count = 9})).value().name, "jet");
  for (const Late& late : {Late{.feature = 0.0}, Late{.features = {{}}}}) {
    EXPECT_THAT(schema::decode<Early>(schema::encode(late)).error().message, HasSubstr("later Tidewright"));
  }
}

TEST(Stored, RefusesDamageAndOtherFormats) {
  const Bytes bytes = stored::encode(everything());
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= std::byte{1};
    EXPECT_FALSE(stored::decode<Everything>(changed));
    EXPECT_FALSE(stored::decode<Everything>(ByteView(bytes).first(at)));
  }
  Bytes later(bytes.begin(), bytes.end() - 8);
  later[4] = std::byte{stored::format + 1};
  EXPECT_THAT(stored::decode<Everything>(sealed(later)).error().message, HasSubstr("later Tidewright"));
  EXPECT_THAT(stored::decode<Everything>(sealed(Bytes(40))).error().message, HasSubstr("before"));
}

}  // namespace
}  // namespace tidewright
