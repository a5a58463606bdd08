#include "physics/program/conversation.hpp"

#include <bit>
#include <iostream>
#include <nlohmann/json.hpp>

#include "physics/calls/complaint.hpp"

namespace tidewright::physics::program {
namespace {

using Json = nlohmann::json;

Word bits_of(double x) { return std::bit_cast<Word>(x); }
double real_in(const Json& word) { return std::bit_cast<double>(word.get<Word>()); }

Json ask(const Json& message) {
  std::string line;
  if (!(std::cout << message << '\n' << std::flush) || !std::getline(std::cin, line))
    throw Complaint::Misuse{"was abandoned by Python"};
  return Json::parse(line);
}

Json answer(const Json& question, Context context) {
  const Function* function = function_named(question.at("function").get<std::string>());
  if (!function || (function->shape.routines & only(context.routine)) == 0 ||
      function->shape.literal != Literal::any)
    return {{"failure", "cannot call that here"}};
  const Program texts{.texts = {question.at("text").get<std::string>()}};
  context.program = &texts;
  std::array<Register, 2 * Call::operands_max> registers{};
  Call call{.function = function};
  for (std::size_t i = 0; i < Call::operands_max; ++i) {
    call.from[i] = static_cast<std::uint16_t>(i);
    call.to[i] = static_cast<std::uint16_t>(Call::operands_max + i);
    if (i < function->shape.arguments) registers[i].word[0] = question.at("arguments").at(i).get<Word>();
  }
  try {
    function->run(context, call, registers.data(), 1);
  } catch (const Complaint::Misuse& misuse) {
    return {{"failure", misuse.what}};
  }
  std::vector<Word> results(function->shape.results);
  for (std::size_t i = 0; i < results.size(); ++i) results[i] = registers[call.to[i]].word[0];
  return {{"results", results},
          {"missing", context.routine == Routine::step && context.field->missing() != 0}};
}

}  // namespace

void Conversation::run(Context& context, int lanes) const {
  TW_CHECK(lanes == 1);
  detail::Bunch& bunch = *context.bunch;
  const int lane = context.first;
  Word* state = static_cast<Word*>(bunch.states) + lane * state_words;
  const std::array place = {&bunch.position[0][lane], &bunch.position[1][lane], &bunch.position[2][lane],
                            &bunch.time[lane]};
  Json order = {
      {"routine", std::array{"setup", "seed", "step", "record"}[static_cast<std::size_t>(context.routine)]},
      {"id", bunch.id[lane]},
      {"member", bunch.member},
      {"dt", bits_of(dt_)},
      {"state", state[0]},
      {"goes_on", context.goes_on},
      {"starting", Json::object()}};
  for (const double* part : place) order["place"].push_back(bits_of(*part));
  for (std::size_t k = 0; k < context.starting.size(); ++k) {
    if (const std::optional<double> given = context.starting[k])
      order["starting"][context.program->keywords[k]] = bits_of(*given);
  }

  Json reply = ask(order);
  while (reply.contains("function")) reply = ask(answer(reply, context));
  if (context.routine == Routine::record) {
    for (const Json& column : reply.at("columns")) {
      const job::Column::Type type =
          column_type_named(column.at(1).get<std::string>()).value_or(job::Column::Type::f64);
      record_column(*context.recorder, {column.at(0), type, column.at(2)}, column.at(3).get<Word>());
    }
    return;
  }
  for (std::size_t i = 0; i < (context.routine == Routine::seed ? 4 : 3); ++i)
    *place[i] = real_in(reply.at("place").at(i));
  state[0] = reply.at("state").get<Word>();
}

}  // namespace tidewright::physics::program
