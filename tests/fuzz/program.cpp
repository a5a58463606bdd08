// Any text is refused or is a program. One that passes stays in its own memory, and gives each particle
// the same result in a batch as alone. The input is taken both as a text and as a recipe for one, since
// random text would seldom get past the JSON.
#include <fuzzer/FuzzedDataProvider.h>

#include <nlohmann/json.hpp>

#include "physics/calls/bunch.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/machine.hpp"

namespace tidewright::physics::program {
namespace {

struct Named {
  const char* name;
  int arguments, results;
};
// clang-format off
// There is no field here.
constexpr Named operations[] = {
    {"constant", 0, 1}, {"variable", 1, 1}, {"assign", 2, 0}, {"block", 0, 0}, {"loop", 0, 0}, {"end", 0, 0},
    {"leave", 0, 0}, {"leave_if", 1, 0}, {"leave_unless", 1, 0}, {"id", 0, 1}, {"position", 0, 1},
    {"keyword", 0, 1}, {"set_keyword", 1, 0}, {"set_position", 1, 0}, {"select", 3, 1}, {"int_add", 2, 1},
    {"int_subtract", 2, 1}, {"int_less", 2, 1}, {"and", 2, 1}, {"xor", 2, 1}, {"int_multiply", 2, 1},
    {"int_floor_divide", 2, 1}, {"int_modulo", 2, 1}, {"int_power", 2, 1}, {"shift_left", 2, 1},
    {"shift_right", 2, 1}, {"index", 2, 1}, {"look_up", 1, 1}, {"interpolate", 1, 1}, {"to_int", 1, 1},
    {"uniform", 0, 1}, {"stop", 0, 0}, {"fail", 0, 0}, {"demand", 1, 0}, {"column", 1, 0}, {"starting_int", 1, 1},
    {"add", 2, 1}, {"subtract", 2, 1}, {"multiply", 2, 1}, {"multiply_add", 3, 1}};
// clang-format on

std::string from_recipe(FuzzedDataProvider input) {
  using Json = nlohmann::json;
  Json program = {
      {"version", 1},           {"keywords", {"a", "b"}},  {"texts", {""}},
      {"seed", Json::array()},  {"record", Json::array()}, {"columns", Json::array()},
      {"setup", Json::array()}, {"step", Json::array()},   {"tables", {Json::array(), {0, 1, 2}}}};
  program["setup"].push_back({"constant", Json::array(), 1, 0, 0});
  std::vector<int> visible = {0};
  std::vector<std::size_t> open;  // for each block, how many values were visible before it
  for (int values = 1; input.remaining_bytes() > 0;) {
    const Named named = input.PickValueInArray(operations);
    const std::string_view name = named.name;
    std::vector<int> arguments(named.arguments);
    for (int& argument : arguments) {  // mostly one that the check should allow
      const auto pick = input.ConsumeIntegral<std::uint8_t>();
      argument = pick < 240 ? visible[visible.size() - 1 - pick % visible.size()] : values - (pick - 240);
    }
    const auto pick = input.ConsumeIntegral<std::uint8_t>();
    const Word literal = pick < 240 ? pick % (name == "constant" ? 9 : 2) : input.ConsumeIntegral<Word>();
    program["step"].push_back({name, arguments, literal, 0, 0});
    if (named.results > 0) visible.push_back(values++);
    if (name == "block" || name == "loop") open.push_back(visible.size());
    if (name != "end" || open.empty()) continue;
    visible.resize(open.back());
    open.pop_back();
  }
  for (; !open.empty(); open.pop_back()) program["step"].push_back({"end", Json::array(), 0, 0, 0});
  return program.dump();
}

// Says whether it got to the end.
bool step(const Program& program, Machine& machine, Bunch& bunch, int first, int count) {
  bunch.size = count;
  for (int lane = 0; lane < count; ++lane) {
    bunch.id[lane] = first + lane;
    bunch.stopped[lane] = false;
    bunch.randoms[lane] = Random(bunch.seed, bunch.id[lane], bunch.step[lane]);
    set_lane(bunch.position, lane, {0.5 * (first + lane), 1, 2});
    std::memset(bunch.state(lane), (first + lane) % 2, bunch.state_size());
  }
  Context context{.program = &program, .routine = Routine::step, .bunch = &bunch};
  try {
    machine.run(context, count);
    return true;
  } catch (const Complaint::Misuse&) {
    return false;
  }
}

void try_text(std::string_view text, bool runs) {
  Result<Program> program = check(text);
  TW_CHECK(program || program.error().kind == Error::Kind::bad_input);
  if (!program || !runs) return;
  for (Instruction& instruction : program->routines[static_cast<std::size_t>(Routine::step)]) {
    if (instruction.operation == Operation::again)
      instruction.literal *= 250'000;  // to reach the bound sooner
  }
  // The bits of a NaN may differ, and only the compiler's own programs are sure not to look at them.
  const bool may_make_nan = text.find("\"add\"") != text.npos || text.find("\"subtract") != text.npos ||
                            text.find("\"multiply") != text.npos || text.find("interpolate") != text.npos;
  constexpr int count = 11;
  Machine machine(*program, 1, field::best_instruction_set());
  Bunch together(program->keywords.size() * sizeof(Word), batch_size_max), alone(together.state_size(), 1);
  const bool all_ended = step(*program, machine, together, 0, count);
  if (may_make_nan) return;
  bool each_ended = true;
  for (int lane = 0; lane < count; ++lane) {
    each_ended &= step(*program, machine, alone, lane, 1);
    if (!all_ended) continue;
    const Vec ours = lane_of(together.position, lane), its = lane_of(alone.position, 0);
    TW_CHECK(std::ranges::equal(bytes_of(ours), bytes_of(its)) && together.stopped[lane] == alone.stopped[0]);
    TW_CHECK(std::memcmp(together.state(lane), alone.state(0), alone.state_size()) == 0);
  }
  TW_CHECK(all_ended == each_ended);
}

}  // namespace
}  // namespace tidewright::physics::program

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewright::physics::program;
  try_text({reinterpret_cast<const char*>(data), size}, false);
  try_text(from_recipe({data, size}), true);
  return 0;
}
