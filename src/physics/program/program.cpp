#include "physics/program/program.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "job/atmosphere.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/fusion.hpp"

namespace tidewright::physics::program {
namespace {

using Json = nlohmann::json;

constexpr int version = 1;
constexpr std::size_t texts_max = 65'536;
constexpr Word function_cost = 10;

void demand(bool holds, const char* what) {
  if (!holds) throw std::invalid_argument(what);
}

Word word_in(const Json& number) {
  demand(number.is_number_integer(), "a word is not an integer");
  return number.get<Word>();
}

std::size_t index_in(const Json& number, std::size_t end) {
  const Word index = word_in(number);
  demand(index >= 0 && std::cmp_less(index, end), "an index is out of range");
  return static_cast<std::size_t>(index);
}

const Json::array_t& list_in(const Json& list) { return list.get_ref<const Json::array_t&>(); }

struct InLine {
  std::string_view name;
  Operation operation;
  Shape shape;
};

// clang-format off
constexpr InLine in_line[] = {
    {"constant", Operation::constant, {0, 1}},         {"dt", Operation::dt, {0, 1}},
    {"variable", Operation::variable, {1, 1}},         {"assign", Operation::assign, {2, 0, for_particles}},
    {"select", Operation::select, {3, 1}},             {"to_float", Operation::to_float, {1, 1}},
    {"add", Operation::add, {2, 1}},                   {"subtract", Operation::subtract, {2, 1}},
    {"multiply", Operation::multiply, {2, 1}},         {"multiply_add", Operation::multiply_add, {3, 1}},
    {"divide", Operation::divide, {2, 1}},             {"negate", Operation::negate, {1, 1}},
    {"absolute", Operation::absolute, {1, 1}},         {"sqrt", Operation::sqrt, {1, 1}},
    {"floor", Operation::floor, {1, 1}},               {"ceil", Operation::ceil, {1, 1}},
    {"trunc", Operation::trunc, {1, 1}},               {"rint", Operation::rint, {1, 1}},
    {"less", Operation::less, {2, 1}},                 {"less_equal", Operation::less_equal, {2, 1}},
    {"equal", Operation::equal, {2, 1}},               {"not_equal", Operation::not_equal, {2, 1}},
    {"int_less", Operation::int_less, {2, 1}},         {"int_less_equal", Operation::int_less_equal, {2, 1}},
    {"int_equal", Operation::int_equal, {2, 1}},       {"int_not_equal", Operation::int_not_equal, {2, 1}},
    {"and", Operation::bit_and, {2, 1}},               {"or", Operation::bit_or, {2, 1}},
    {"xor", Operation::bit_xor, {2, 1}},
    {"int_add", Operation::int_add, {2, 1, for_particles}},
    {"int_subtract", Operation::int_subtract, {2, 1, for_particles}},
    {"position", Operation::position, {0, 1, for_particles, Literal::axis}},
    {"time", Operation::time, {0, 1, for_particles}},
    {"id", Operation::id, {0, 1, for_particles}},
    {"member", Operation::member, {0, 1, for_particles}},
    {"keyword", Operation::keyword, {0, 1, for_particles, Literal::keyword}},
    {"set_position", Operation::set_position, {1, 0, for_changing, Literal::axis}},
    {"set_time", Operation::set_time, {1, 0, only(Routine::seed)}},
    {"set_keyword", Operation::set_keyword, {1, 0, for_changing, Literal::keyword}},
    {"demand", Operation::demand, {1, 0, for_particles}},
    {"block", Operation::block, {0, 0, for_particles}}, {"loop", Operation::loop, {0, 0, for_particles}},
    {"end", Operation::end, {0, 0, for_particles}},     {"leave", Operation::leave, {0, 0, for_particles}},
    {"leave_if", Operation::leave_if, {1, 0, for_particles}},
    {"leave_unless", Operation::leave_unless, {1, 0, for_particles}},
};
// clang-format on

// An instruction that has been checked, and still names values instead of registers.
struct Line {
  Instruction instruction;
  const Function* function = nullptr;
  std::vector<std::size_t> arguments, results;
  std::size_t text = 0;
  std::vector<std::size_t> dying;  // values that are not needed after it
  bool is_needed = true;
};

// Reads the routines in order, and gives each value a register.
class Assembler {
 public:
  explicit Assembler(Program& program) : program_(program) {}

  void add(Routine routine, const Json& code, const std::vector<std::string>* wanted = nullptr) {
    routine_ = routine;
    lines_.clear();
    const std::size_t first_value = values_.size();
    open({});
    for (const Json& each : list_in(code)) read(each);
    demand(open_.size() == 1, "a block has no end");
    if (routine == Routine::setup) {
      open_.clear();  // its values stay visible, and keep their registers
    } else {
      close();
      for (std::size_t v = first_value; v < values_.size(); ++v)
        lines_[values_[v].last_use].dying.push_back(v);
    }
    if (wanted) keep_only(*wanted);
    program_.routines[static_cast<std::size_t>(routine)] = encode();
  }

 private:
  struct Value {
    std::size_t depth = 0, last_use = 0;
    bool visible = true, is_variable = false, is_lasting = false;
    std::uint16_t place = 0;
  };
  struct Open {
    bool is_loop = false;
    std::size_t first_line = 0;
    std::vector<std::size_t> made, used_each_turn;
  };

  void open(Open block) {
    demand(open_.size() < depth_max, "blocks are nested too deeply");
    open_.push_back(std::move(block));
    program_.depth = std::max(program_.depth, open_.size());
  }

  void close() {
    for (const std::size_t value : open_.back().made) values_[value].visible = false;
    for (const std::size_t value : open_.back().used_each_turn) values_[value].last_use = lines_.size();
    open_.pop_back();
  }

  std::size_t use(const Json& number) {
    const std::size_t index = index_in(number, values_.size());
    Value& value = values_[index];
    demand(value.visible, "a value is used outside its block");
    if (value.is_lasting) return index;
    value.last_use = lines_.size();
    const auto loop = std::find_if(open_.begin() + static_cast<std::ptrdiff_t>(value.depth), open_.end(),
                                   [](const Open& block) { return block.is_loop; });
    if (loop != open_.end()) loop->used_each_turn.push_back(index);
    return index;
  }

  void check_literal(Literal kind, Word literal) const {
    const std::size_t end = kind == Literal::axis      ? 3
                            : kind == Literal::keyword ? program_.keywords.size()
                            : kind == Literal::column  ? program_.columns.size()
                                                       : program_.tables.size();
    demand(kind == Literal::any || (literal >= 0 && std::cmp_less(literal, end)),
           "a literal is out of range");
  }

  void read(const Json& written) {
    demand(++instructions_ <= instructions_max, "it is too long");
    demand(list_in(written).size() == 5, "an instruction must have five parts");
    const auto& name = written[0].get_ref<const std::string&>();
    const auto* known = std::ranges::find(in_line, name, &InLine::name);
    Line line{.function = function_named(name), .text = index_in(written[3], program_.texts.size())};
    demand(line.function || known != std::end(in_line), "an operation is unknown");
    const Shape shape = line.function ? line.function->shape : known->shape;
    const Operation operation = line.function ? Operation::call : known->operation;
    line.instruction = {.operation = operation,
                        .where = static_cast<std::uint16_t>(index_in(written[4], program_.texts.size())),
                        .literal = word_in(written[2])};
    demand((shape.routines & only(routine_)) != 0, "an operation is in the wrong routine");
    check_literal(shape.literal, line.instruction.literal);
    demand(list_in(written[1]).size() == shape.arguments, "an operation has the wrong number of arguments");
    for (const Json& argument : written[1]) line.arguments.push_back(use(argument));
    for (std::size_t i = 0; i < shape.results; ++i) {
      line.results.push_back(values_.size());
      open_.back().made.push_back(values_.size());
      const bool is_lasting = routine_ == Routine::setup;
      values_.push_back({.depth = open_.size(),
                         .last_use = lines_.size(),
                         .is_variable = operation == Operation::variable && !is_lasting,
                         .is_lasting = is_lasting});
    }
    follow_control(line);
    lines_.push_back(std::move(line));
  }

  void follow_control(Line& line) {
    Instruction& instruction = line.instruction;
    switch (instruction.operation) {
      case Operation::assign:
        return demand(values_[line.arguments[0]].is_variable, "only a variable can be assigned to");
      case Operation::demand: instruction.literal = static_cast<Word>(line.text); return;
      case Operation::block:
      case Operation::loop:
        return open({.is_loop = instruction.operation == Operation::loop, .first_line = lines_.size()});
      case Operation::end:
        demand(open_.size() > 1, "an end has no block");
        instruction.to = static_cast<std::uint16_t>(open_.size() - 1);
        if (open_.back().is_loop) {
          instruction.operation = Operation::again;
          instruction.where = lines_[open_.back().first_line].instruction.where;
        }
        return close();
      case Operation::leave:
      case Operation::leave_if:
      case Operation::leave_unless:
        instruction.to =
            static_cast<std::uint16_t>(open_.size() - 1 - index_in(instruction.literal, open_.size() - 1));
        return demand(!open_[instruction.to].is_loop, "only a block can be left");
      default: return;
    }
  }

  // What makes no value stays, unless it is another column or assigns to a variable that nothing needs.
  void keep_only(const std::vector<std::string>& wanted) {
    std::vector<std::vector<Line*>> makers(values_.size());
    std::vector<Line*> found;
    for (Line& line : lines_) {
      const bool assigns = line.instruction.operation == Operation::assign;
      const bool is_column = line.function && line.function->shape.literal == Literal::column;
      for (const std::size_t value : line.results) makers[value].push_back(&line);
      if (assigns) makers[line.arguments[0]].push_back(&line);
      line.is_needed = is_column
                           ? std::ranges::count(wanted, program_.columns[line.instruction.literal].name) > 0
                           : line.results.empty() && !assigns;
      if (line.is_needed) found.push_back(&line);
    }
    for (std::size_t next = 0; next < found.size(); ++next) {
      for (const std::size_t value : found[next]->arguments)
        for (Line* maker : std::exchange(makers[value], {}))
          if (!std::exchange(maker->is_needed, true)) found.push_back(maker);
    }
  }

  // Results never share a register with the arguments.
  void give_registers(const Line& line) {
    for (const std::size_t result : line.results) {
      if (free_.empty()) free_.push_back(static_cast<std::uint16_t>(program_.registers++));
      demand(program_.registers <= registers_max, "it needs too many registers");
      values_[result].place = free_.back();
      free_.pop_back();
    }
    for (const std::size_t value : line.dying) free_.push_back(values_[value].place);
  }

  Instruction with_registers(const Line& line) {
    Instruction instruction = line.instruction;
    const auto place_of = [&](std::size_t value) { return values_[value].place; };
    if (line.function) {
      Call call{.function = line.function,
                .literal = instruction.literal,
                .text = line.text,
                .where = instruction.where};
      std::ranges::transform(line.arguments, call.from.begin(), place_of);
      std::ranges::transform(line.results, call.to.begin(), place_of);
      instruction.literal = std::ssize(program_.calls);
      program_.calls.push_back(call);
    } else {
      std::ranges::transform(line.arguments, instruction.from.begin(), place_of);
      if (!line.results.empty()) instruction.to = place_of(line.results[0]);
    }
    return instruction;
  }

  // Which of its arguments, if just one, is the last use of what the line before it made.
  std::optional<int> fed_argument(const Line& line) const {
    if (&line == lines_.data() || (&line - 1)->results.size() != 1) return std::nullopt;
    const std::size_t made = (&line - 1)->results[0];
    if (std::ranges::count(line.arguments, made) != 1 || std::ranges::count(line.dying, made) != 1)
      return std::nullopt;
    return static_cast<int>(std::ranges::find(line.arguments, made) - line.arguments.begin());
  }

  std::vector<Instruction> encode() {
    struct Opened {
      std::size_t start = 0;
      Word cost_before = 0;
      std::vector<std::size_t> skipping;  // instructions that go to its end if no lane is active
      std::vector<std::pair<std::size_t, Word>> leaves;  // that are for its end, and the cost up to each
      bool in_loop = false;
    };
    std::vector<Instruction> code;
    std::vector<Opened> opened(1);
    Word cost = 0;
    std::vector<std::optional<int>> fed;
    const auto close_here = [&] {
      for (const std::size_t from : opened.back().skipping)
        code[from].next = static_cast<std::uint32_t>(code.size());
      for (const auto& [from, cost_there] : opened.back().leaves)
        code[from].literal = opened.back().in_loop ? cost - 1 - cost_there : 0;
      opened.pop_back();
    };
    for (const Line& line : lines_) {
      give_registers(line);
      if (!line.is_needed) continue;
      Instruction instruction = with_registers(line);
      const Operation operation = instruction.operation;
      cost += line.function ? function_cost : 1;
      if (operation == Operation::block || operation == Operation::loop) {
        opened.push_back({.start = code.size(),
                          .cost_before = cost,
                          .in_loop = opened.back().in_loop || operation == Operation::loop});
        continue;
      }
      if (operation == Operation::again) {
        instruction.next = static_cast<std::uint32_t>(opened.back().start);
        instruction.literal = cost - opened.back().cost_before;
      }
      if (operation == Operation::end || operation == Operation::again) close_here();
      if (operation >= Operation::end && operation <= Operation::leave_unless)
        opened.back().skipping.push_back(code.size());
      if (operation >= Operation::leave && operation <= Operation::leave_unless)
        opened[instruction.to].leaves.emplace_back(code.size(), cost);
      fed.push_back(fed_argument(line));
      code.push_back(instruction);
    }
    close_here();
    code.emplace_back();
    fed.emplace_back();
    fuse(code, fed);
    return code;
  }

  Program& program_;
  Routine routine_ = Routine::setup;
  std::size_t instructions_ = 0;
  std::vector<Value> values_;
  std::vector<Open> open_;
  std::vector<Line> lines_;
  std::vector<std::uint16_t> free_;
};

job::Column column_in(const Json& column) {
  const std::optional<job::Column::Type> type = column_type_named(column.at("type").get<std::string>());
  demand(type.has_value(), "a column's type is unknown");
  return {column.at("name").get<std::string>(), *type, column.at("units").get<std::string>()};
}

Program program_in(const Json& json, const std::vector<std::string>* wanted) {
  demand(word_in(json.at("version")) == version,
         "it is for another version; use the Python package that came with this one");
  Program program{.keywords = json.at("keywords").get<std::vector<std::string>>(),
                  .texts = json.at("texts").get<std::vector<std::string>>()};
  demand(program.keywords.size() <= keywords_max, "it has too many keywords");
  demand(!program.texts.empty() && program.texts.size() <= texts_max, "it has no texts, or too many");
  program.source = json.value("source", "");
  program.units = json.value("units", program.units);
  for (const Json& column : list_in(json.at("columns"))) program.columns.push_back(column_in(column));
  for (const Json& table : list_in(json.at("tables"))) {
    std::ranges::transform(list_in(table), std::back_inserter(program.tables.emplace_back()), word_in);
  }
  Assembler assembler(program);
  assembler.add(Routine::setup, json.at("setup"));
  assembler.add(Routine::seed, json.at("seed"));
  assembler.add(Routine::step, json.at("step"));
  assembler.add(Routine::record, json.at("record"), wanted);
  return program;
}

}  // namespace

Result<Program> check(std::string_view text, const std::vector<std::string>* wanted) {
  try {
    return program_in(Json::parse(text), wanted);
  } catch (const Json::exception&) {
    return bad_input("the compiled physics is refused: it is not a program's JSON");
  } catch (const std::invalid_argument& error) {
    return bad_input(fmt::format("the compiled physics is refused: {}", error.what()));
  }
}

namespace {

// The first that could be a mistake for the variable. A physics that reads that too knows the difference, and
// so does a call that has a text: it said `builtin=True`.
const Call* call_in_doubt(const Program& program, std::string_view name) {
  const auto reads_it = [&](const Call& call) {
    return call.function->names_a_variable && program.texts[call.text] == name;
  };
  const auto call = std::ranges::find_if(program.calls, [&, method = function_named(name)](const Call& each) {
    return each.function == method && program.texts[each.text].empty();
  });
  return call == program.calls.end() || std::ranges::any_of(program.calls, reads_it) ? nullptr : &*call;
}

}  // namespace

std::vector<std::string> methods_in_doubt(const Program& program) {
  std::vector<std::string> names = {"air_temperature", "surface_pressure", "air_density", "height"};
  std::erase_if(names, [&](const std::string& name) { return !call_in_doubt(program, name); });
  return names;
}

Result<> check_variables(const Program& program, const field::Description& field, bool converses) {
  std::vector<std::string_view> names;
  for (const field::Variable& variable : field.variables) names.push_back(variable.name);
  const auto refuse = [&](const Call& call, const std::string& why) {
    return bad_input(
        fmt::format("\n{}\n{}", quotable(program.texts[call.where], 3 * KiB), quotable(why, KiB)));
  };
  for (const Call& call : program.calls) {
    if (converses || !call.function->names_a_variable) continue;
    const auto variable =
        std::ranges::find(field.variables, program.texts[call.text], &field::Variable::name);
    if (variable == field.variables.end())
      return refuse(call, fmt::format("the field has no `{}`, but only {}; add it to field.scalars",
                                      program.texts[call.text], fmt::join(names, ", ")));
    const std::string why = call.function->name == "check_cape"     ? job::why_not_cape(*variable, field)
                            : call.function->name == "check_metres" ? job::why_not_above_ground(*variable)
                                                                    : "";
    if (!why.empty()) return refuse(call, why);
  }
  // field.NAME(p) is a variable, unless it is one of these.
  const std::pair<std::string_view, std::optional<std::uint32_t>> methods_and_sources[] = {
      {"air_temperature", field.vertical.temperature},
      {"surface_pressure", field.vertical.surface_pressure},
      {"air_density", std::nullopt},
      {"height", std::nullopt},
      {"wind", std::nullopt}};
  for (const auto& [name, source] : methods_and_sources) {
    const Call* call = call_in_doubt(program, name);
    if (!call || std::ranges::count(names, name) == 0 || (source && names[*source] == name)) continue;
    return refuse(*call,
                  fmt::format("field.{0}() is built in, and does not read the variable `{0}`; write "
                              "field.scalar(\"{0}\", p), or {1}",
                              name, name == "wind" ? "take it out of field.scalars" : "add builtin=True"));
  }
  return {};
}

}  // namespace tidewright::physics::program
