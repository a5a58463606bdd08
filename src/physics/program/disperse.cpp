#include "physics/program/disperse.hpp"

#include <nlohmann/json.hpp>
#include <tidewright/dispersion.hpp>

#include "job/atmosphere.hpp"
#include "job/surface_inputs.hpp"
#include "physics/calls/parameters.hpp"

namespace tidewright::physics::program {
namespace {

// A Dispersion, with the texts that it refers to.
class Settings {
 public:
  explicit Settings(const std::string& text) try : holder_(parameters_in(text)), dispersion_(parameters_) {
    // Another step may take the boundary layer, and check_dispersions() sees that one does.
    dispersion_.allow_for_boundary_layer(parameters_);
    for (const auto& [name, value] : holder_.parameters)
      if (!parameters_.asked().contains(name) && !name.starts_with("boundary_layer") &&
          name != "mixing_time_s")
        throw std::invalid_argument(name + " has no use here; remove it");
  } catch (const std::exception& error) {
    throw Complaint::Misuse{fmt::format("cannot disperse: {}", error.what())};
  }

  const Dispersion& dispersion() const { return dispersion_; }
  bool ignores_a_layer() const {
    return !dispersion_.is_turbulent() && (holder_.parameters.contains("boundary_layer") ||
                                           holder_.parameters.contains("boundary_layer_height"));
  }

 private:
  static job::Physics parameters_in(const std::string& text) {
    job::Physics holder;
    const auto is_shallow = [](int depth, auto, auto&) {
      detail::require(depth <= 2, "its parameters are nested");
      return true;
    };
    const auto given = nlohmann::json::parse(text, is_shallow);
    for (const auto& [name, value] : given.items()) {
      using Parameter = job::Physics::Parameter;
      holder.parameters[name] = value.is_string()  ? Parameter(value.get<std::string>())
                                : value.is_array() ? Parameter(value.get<std::vector<double>>())
                                                   : Parameter(value.get<double>());
    }
    return holder;
  }

  job::Physics holder_;
  Complaint complaint_{nullptr};
  JobParameters parameters_{holder_, complaint_};
  Dispersion dispersion_;
};

// It lasts until the next call.
const Settings& settings_of(const std::string& text) {
  constexpr std::size_t known_max = 32;
  thread_local std::map<std::string, Settings> known;
  if (known.size() == known_max) known.clear();
  return known.try_emplace(text, text).first->second;
}

}  // namespace

void disperse(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  detail::Parcels all{
      .lanes = lanes, .is_batch = context.is_batch, .randoms = &context.bunch->randoms[context.first]};
  const std::array arguments = {&all.position[0], &all.position[1], &all.position[2], &all.eddies[0],
                                &all.eddies[1],   &all.eddies[2],   &all.mass,        &all.deposited,
                                &all.diameter,    &all.time,        &all.dt};
  for (std::size_t n = 0; n < arguments.size(); ++n) *arguments[n] = registers[call.from[n]].real;
  const Dispersion& dispersion = settings_of(context.program->texts[call.text]).dispersion();
  // The program itself may have given a diameter, which `submit` cannot see.
  for (LaneMask left = dispersion.settles() ? 0 : lanes; left != 0; left &= left - 1)
    if (all.diameter[std::countr_zero(left)] > 0)
      throw Complaint::Misuse{fmt::format("cannot disperse: {}", job::lack_of_density)};
  context.field->disperse(dispersion, all);
  for (std::size_t n = 0; n < 8; ++n) registers[call.to[n]].real = *arguments[n];
  registers[call.to[8]].real = all.dry, registers[call.to[9]].real = all.wet;
  for (LaneMask left = all.spent; left != 0; left &= left - 1)
    context.bunch->stopped[context.first + std::countr_zero(left)] = true;
}

// A part of a walk is seldom shorter than a second.
Word work_of_dispersing(const Context&, const Call& call, const Register* registers, int lane) {
  return 200 + 10 * static_cast<Word>(std::fmin(std::abs(registers[call.from[10]].real[lane]), 1 << 16));
}

Result<> check_dispersions(const Program& program, const job::Job& job) {
  for (const Call& call : program.calls) {
    if (call.function->run != disperse) continue;
    try {
      const Settings& settings = settings_of(program.texts[call.text]);
      if (settings.ignores_a_layer() &&
          std::ranges::count(program.calls, function_named("mix_below"), &Call::function) == 0)
        return bad_input(
            "boundary_layer: without heat_flux the dispersion does not mix it; add the parameters of "
            "turbulence, "
            "or the step tw.atmosphere.boundary_layer, or give it another name if you have a scheme of your "
            "own");
      const Dispersion& dispersion = settings.dispersion();
      if (const std::string why = job::why_rain_counts_twice(job.field, dispersion.rain.variable,
                                                             dispersion.convective_rain.variable);
          !why.empty())
        return bad_input("convective_rain: " + why);
      for (const detail::Input* input : dispersion.inputs()) {
        if (input->variable.empty()) continue;
        if (const Result<> fit = job::check_input(job.field, job.timeline, input->parameter, input->variable);
            !fit)
          return bad_input(fmt::format("{}: {}", input->parameter, fit.error().message));
      }
    } catch (const Complaint::Misuse& misuse) {
      return bad_input(quotable(misuse.what));
    }
  }
  return {};
}

}  // namespace tidewright::physics::program
