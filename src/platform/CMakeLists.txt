find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED GLOBAL)
tidewright_library(platform tw_base OpenSSL::SSL Boost::headers nlohmann_json::nlohmann_json
                   tomlplusplus::tomlplusplus)
