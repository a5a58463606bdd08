#include "platform/real/objects/clouds/aws_config.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <sstream>

#include "platform/real/objects/clouds/secrets.hpp"

namespace tidewright::platform {
namespace {

using Sections = std::map<std::string, AwsSection>;

// The dialect is that of Python's configparser: a line that is indented further belongs to the one before.
Result<Sections> read_sections(const char* variable, const char* name_at_home) {
  std::string path = first_variable({variable});
  if (path.empty()) path = std::string("~/.aws/") + name_at_home;
  if (path.starts_with("~/")) path = first_variable({"HOME"}) + path.substr(1);
  const Result<std::string> text = settings_in_file(path, !first_variable({variable}).empty());
  if (!text)
    return unavailable(
        fmt::format("{}; mend that, or set {}=/dev/null to do without it", text.error().message, variable));
  std::istringstream file(*text);
  Sections sections;
  AwsSection* section = nullptr;
  std::string line, outer;
  std::size_t outer_indent = SIZE_MAX;
  for (int number = 1; std::getline(file, line); ++number) {
    if (number == 1 && line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    const std::size_t indent = line.find_first_not_of(" \t");
    boost::trim(line);
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    const std::size_t sign = line.find_first_of("=:");
    const std::string name = boost::to_lower_copy(boost::trim_copy(line.substr(0, sign)));
    const std::string value = sign == line.npos ? "" : boost::trim_copy(line.substr(sign + 1));
    if (line[0] == '[' && line.find(']') != line.npos) {
      section = &sections[boost::trim_copy(line.substr(1, line.find(']') - 1))];
      outer_indent = SIZE_MAX;
    } else if (section == nullptr || (sign == line.npos && indent <= outer_indent)) {
      return unavailable(fmt::format("line {} of {} is not understood", number, path));
    } else if (indent > outer_indent && (*section)[outer].empty()) {
      section->values[fmt::format("{}.{}", outer, name)] = value;
    } else if (sign != line.npos) {
      section->values[outer = name] = value;
      outer_indent = indent;
    }
  }
  return sections;
}

// NAME, if the title is "KIND NAME". It may be in quotes.
std::string name_after(const std::string& kind, const std::string& title) {
  if (!title.starts_with(kind + " ") && !title.starts_with(kind + "\t")) return "";
  return boost::trim_copy_if(title.substr(kind.size()), boost::is_any_of(" \t\"'"));
}

std::string value_in(const Sections& sections, const std::string& section, const std::string& name) {
  const auto found = sections.find(section);
  return found == sections.end() ? "" : found->second[name];
}

}  // namespace

std::string AwsSection::operator[](const std::string& name) const {
  const auto found = values.find(name);
  return found == values.end() ? "" : found->second;
}

Result<AwsConfig> AwsConfig::read() {
  const Result<Sections> credentials = read_sections("AWS_SHARED_CREDENTIALS_FILE", "credentials");
  const Result<Sections> sections = read_sections("AWS_CONFIG_FILE", "config");
  TW_TRY(credentials);
  TW_TRY(sections);
  AwsConfig config{.credentials = *credentials};
  for (const auto& [title, section] : *sections) {
    if (const std::string name = title == "default" ? title : name_after("profile", title); !name.empty())
      config.profiles[name].values.insert(section.values.begin(), section.values.end());
    if (const std::string name = name_after("services", title); !name.empty())
      config.services[name] = section;
  }
  for (const auto& [profile, section] : *credentials)
    for (const auto& [name, value] : section.values) config.profiles[profile].values[name] = value;
  return config;
}

std::string AwsProfile::variable(std::initializer_list<const char*> names) const {
  return heeds_variables ? first_variable(names) : "";
}

std::string AwsProfile::setting(const std::string& key, std::initializer_list<const char*> variables) const {
  const std::string given = variable(variables);
  return given.empty() ? value_in(config.profiles, name, key) : given;
}

std::string AwsProfile::region() const {
  const std::string given = setting("region", {"AWS_REGION", "AWS_DEFAULT_REGION"});
  return given.empty() ? "us-east-1" : given;
}

std::string AwsProfile::ca_file() const { return setting("ca_bundle", {"AWS_CA_BUNDLE"}); }

std::string AwsProfile::endpoint(const std::string& service) const {
  if (is_true(setting("ignore_configured_endpoint_urls", {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"}))) return "";
  const std::string own_variable = "AWS_ENDPOINT_URL_" + boost::to_upper_copy(service);
  for (const std::string& url :
       {variable({own_variable.c_str(), "AWS_ENDPOINT_URL"}),
        value_in(config.services, setting("services"), service + ".endpoint_url"),
        setting(service + ".endpoint_url"),  // within the profile, as awscli-plugin-endpoint has it
        setting("endpoint_url")})
    if (!url.empty())
      return (Url(url).scheme.empty() ? "https://" : "") + url.substr(0, url.find_last_not_of('/') + 1);
  return "";
}

const char* aws_domain(const std::string& region) {
  return region.starts_with("cn-") ? "amazonaws.com.cn" : "amazonaws.com";
}

}  // namespace tidewright::platform
