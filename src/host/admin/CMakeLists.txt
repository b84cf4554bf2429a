keyspan_library(admin ks_os nlohmann_json::nlohmann_json)
