// What a node refuses, and that every processor interprets alike. tests/system/test_python_language.py has
// the rest.
#include "physics/program/program.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "physics/calls/bunch.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/machine.hpp"

namespace tidewright::physics::program {
namespace {

// Each line is `"operation", [arguments], literal`. Value 0 is the integer 1, and value 1 is the double 2.
Result<Program> with_step(std::initializer_list<std::string_view> lines) {
  return check(fmt::format(
      R"({{"version": 1, "keywords": ["a"], "columns": [], "tables": [[5]], "texts": [""], "seed": [], "record": [],
           "setup": [["constant", [], 1, 0, 0], ["constant", [], 4611686018427387904, 0, 0]],
           "step": [[{}, 0, 0]]}})",
      fmt::join(lines, ", 0, 0], [")));
}

TEST(Program, IsRefusedUnlessItIsSafe) {
  const auto expect = [](std::string_view why, std::initializer_list<std::string_view> lines) {
    const Result<Program> program = with_step(lines);
    ASSERT_FALSE(program) << why;
    EXPECT_NE(program.error().message.find(why), std::string::npos) << program.error().message;
  };
  EXPECT_TRUE(with_step({R"("set_keyword", [0], 0)"}));
  expect("unknown", {R"("system", [], 0)"});
  expect("number of arguments", {R"("add", [0], 0)"});
  expect("index is out of range", {R"("add", [0, 2], 0)"});
  expect("literal is out of range", {R"("set_keyword", [0], 1)"});
  expect("literal is out of range", {R"("position", [], -1)"});
  expect("literal is out of range", {R"("look_up", [0], 1)"});
  expect("wrong routine", {R"("set_time", [1], 0)"});
  expect("only a variable", {R"("assign", [0, 1], 0)"});
  expect("no end", {R"("block", [], 0)"});
  expect("no block", {R"("end", [], 0)"});
  expect("index is out of range", {R"("leave", [], 0)"});
  expect("only a block", {R"("loop", [], 0)", R"("leave", [], 0)", R"("end", [], 0)"});
  expect("outside its block",
         {R"("block", [], 0)", R"("id", [], 0)", R"("end", [], 0)", R"("negate", [2], 0)"});
}

// Returns each lane's keyword.
std::vector<Word> stepped(const Program& program, field::InstructionSet set, int lanes) {
  Bunch bunch(sizeof(Word), batch_size_max);
  for (int lane = 0; lane < lanes; ++lane) bunch.id[lane] = lane;
  Context context{.program = &program, .routine = Routine::step, .bunch = &bunch};
  Machine(program, 1, set).run(context, lanes);
  const auto* const states = static_cast<const Word*>(bunch.states);
  return {states, states + lanes};
}

TEST(Program, ALoopEndsOnceItsJobHasStopped) {
  Program program = with_step({R"("loop", [], 0)", R"("end", [], 0)"}).value();
  const std::stop_source job;
  program.stop = job.get_token();
  job.request_stop();
  EXPECT_THROW(stepped(program, field::InstructionSet::plain, 1), Complaint::NoBrick);
}

TEST(Program, EachLaneLeavesALoopInItsOwnTimeOnEveryProcessor) {
  // x = 2; while (x = sqrt(x * x + 2)) < id: pass
  const Program program =
      with_step({R"("id", [], 0)", R"("to_float", [2], 0)", R"("variable", [1], 0)", R"("block", [], 0)",
                 R"("loop", [], 0)", R"("multiply_add", [4, 4, 1], 0)", R"("sqrt", [5], 0)",
                 R"("assign", [4, 6], 0)", R"("less", [4, 3], 0)", R"("leave_unless", [7], 1)",
                 R"("end", [], 0)", R"("end", [], 0)", R"("set_keyword", [4], 0)"})
          .value();
  using enum field::InstructionSet;
  for (const field::InstructionSet set : {plain, avx2, avx512}) {
    for (const int lanes : {1, 13, 32}) {
      if (set > field::best_instruction_set()) continue;
      const std::vector<Word> results = stepped(program, set, lanes);
      for (int id = 0; id < lanes; ++id) {
        double x = 2;
        while ((x = std::sqrt(x * x + 2)) < id) continue;
        EXPECT_EQ(results[id], std::bit_cast<Word>(x));
      }
    }
  }
}

// Each pair of some awkward words, as doubles or as integers. Only which NaN comes out may differ.
TEST(Program, EachOperationIsAlikeForOneLaneAndOnEveryProcessor) {
  const auto word = [](double x) { return std::bit_cast<Word>(x); };
  const std::array<Word, 8> given = {0,          INT64_MIN, INT64_MAX,      (Word{1} << 53) + 1,
                                     word(-2.5), word(0.5), word(INFINITY), -1};
  const auto check_all = [&](const std::string& names, const char* arguments, bool gives_reals) {
    std::istringstream each(names);
    for (std::string name; each >> name;) {
      const Program program =
          with_step({R"("position", [], 0)", R"("position", [], 1)",
                     fmt::format(R"("{}", [{}], 0)", name, arguments), R"("set_keyword", [4], 0)"})
              .value();
      // For the pair in this lane, or nothing if it fails.
      const auto result = [&](field::InstructionSet set, int lane, int lanes) -> std::optional<Word> {
        Bunch bunch(sizeof(Word), batch_size_max);
        bunch.position[0][lane] = std::bit_cast<double>(given[lane / 8]);
        bunch.position[1][lane] = std::bit_cast<double>(given[lane % 8]);
        Context context{
            .program = &program, .routine = Routine::step, .bunch = &bunch, .first = lanes == 1 ? lane : 0};
        try {
          Machine(program, 1, set).run(context, lanes);
        } catch (const Complaint::Misuse&) {
          return std::nullopt;
        }
        return gives_reals && std::isnan(load<double>(bunch.state(lane))) ? -1
                                                                          : load<Word>(bunch.state(lane));
      };
      for (int lane = 0; lane < batch_size_max; ++lane) {
        const std::optional<Word> alone = result(field::InstructionSet::plain, lane, 1);
        if (Word exact = 0; name == "int_add" || name == "int_subtract") {
          const bool overflows = name == "int_add"
                                     ? __builtin_add_overflow(given[lane / 8], given[lane % 8], &exact)
                                     : __builtin_sub_overflow(given[lane / 8], given[lane % 8], &exact);
          EXPECT_EQ(alone, overflows ? std::nullopt : std::optional(exact)) << name << lane;
        }
        for (int set = 0; set <= static_cast<int>(field::best_instruction_set()); ++set)
          EXPECT_EQ(result(static_cast<field::InstructionSet>(set), lane, batch_size_max), alone)
              << name << lane;
      }
    }
  };
  check_all("to_float negate absolute sqrt floor ceil trunc rint exp exp2 log sin cos", "2", true);
  check_all("add subtract multiply divide pow", "2, 3", true);
  check_all(
      "less less_equal equal not_equal int_less int_less_equal int_equal int_not_equal and or "
      "xor "
      "int_add int_subtract",
      "2, 3", false);
  check_all("select", "2, 3, 1", false);
}

TEST(Program, AnEndlessLoopEnds) {
  const Program program =
      with_step({R"("loop", [], 0)", R"("int_multiply", [0, 0], 0)", R"("end", [], 0)"}).value();
  EXPECT_THROW(stepped(program, field::InstructionSet::plain, 1), Complaint::Misuse);
}

// Odd lanes take a branch of 1,200 operations, and even ones skip it.
TEST(Program, OnlyWhatALaneRunsCountsAsItsWork) {
  const std::string sines =
      fmt::format("{}", fmt::join(std::vector<std::string>(120, R"("sin", [1], 0)"), ", 0, 0], ["));
  const auto program_for = [&](std::string_view turns) {
    return with_step({R"("id", [], 0)", R"("and", [2, 0], 0)", R"("variable", [0], 0)", turns,
                      R"("block", [], 0)", R"("loop", [], 0)", R"("int_add", [4, 0], 0)",
                      R"("assign", [4, 6], 0)", R"("int_less", [5, 4], 0)", R"("leave_if", [7], 1)",
                      R"("block", [], 0)", R"("leave_unless", [3], 0)", sines, R"("end", [], 0)",
                      R"("end", [], 0)", R"("end", [], 0)", R"("set_keyword", [4], 0)"})
        .value();
  };
  const Program program = program_for(R"("constant", [], 50000)");
  const field::InstructionSet set = field::best_instruction_set();
  EXPECT_EQ(stepped(program, set, 1), std::vector<Word>{50'001});
  EXPECT_THROW(stepped(program, set, 2), Complaint::Misuse);
  EXPECT_THROW(stepped(program_for(R"("constant", [], 9000000)"), set, 1), Complaint::Misuse);
}

TEST(Program, ALongTextLosesItsMiddleButNoHalfOfALetter) {
  std::string text = "a";
  for (int i = 0; i < 1000; ++i) text += "é";
  EXPECT_EQ(quotable(text + "\x1b", 19), "aéé [...] éé?");
  EXPECT_EQ(quotable(text), text);
}

}  // namespace
}  // namespace tidewright::physics::program
