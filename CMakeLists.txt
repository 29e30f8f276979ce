cmake_minimum_required(VERSION 3.25)
project(lomond VERSION 0.1.0 LANGUAGES CXX)

include(cmake/Targets.cmake)

# Where the program finds the Python plugin, in the build directory and when installed.
set(CMAKE_INSTALL_RPATH "$ORIGIN;$ORIGIN/../lib/lomond")
set(CMAKE_BUILD_WITH_INSTALL_RPATH ON)

# A session's step runs in these modules, so each is one translation unit, in which the compiler inlines across files.
set(LOMOND_UNSPLIT_MODULES base protocol book venue runtime adapters)
# Each module may use only the modules that it names, so dependencies point down this list.
lomond_add_module(base -l:libxxhash.a -l:libzstd.a)
lomond_add_module(io lomond_base -l:libsodium.a)
lomond_add_module(protocol lomond_base)
lomond_add_module(format lomond_base)
lomond_add_module(tape lomond_protocol lomond_io -l:libz.a)
lomond_add_module(book lomond_tape)
lomond_add_module(journal lomond_io)
lomond_add_module(feed lomond_journal lomond_book lomond_tape)
lomond_add_module(venue lomond_book)
lomond_add_library(strategies strategies lomond_base)
lomond_add_module(runtime lomond_format lomond_venue lomond_journal lomond_strategies ${CMAKE_DL_LIBS})
lomond_add_module(strategy_package lomond_runtime)
lomond_add_module(adapters lomond_strategy_package lomond_feed)
lomond_add_module(spec lomond_strategy_package lomond_feed)
lomond_add_module(parity lomond_adapters lomond_spec)
lomond_add_module(portfolio lomond_parity)
lomond_add_module(production lomond_parity)
lomond_add_module(cluster/placement lomond_adapters lomond_spec)
lomond_add_module(cluster/controller lomond_placement)
lomond_add_module(cluster/supervisor lomond_controller)
lomond_add_module(telemetry lomond_supervisor)
lomond_add_module(cluster/agent lomond_telemetry)
lomond_add_module(run_store lomond_agent)
lomond_add_module(cluster/launcher lomond_run_store)
lomond_add_module(roles lomond_launcher)
lomond_add_module(sweep lomond_launcher lomond_parity)
# What tests/*/cluster/ links.
add_library(lomond_cluster_with_bugs ALIAS lomond_launcher_with_bugs)
# These configure or instantiate a library, which must precede any other use of its headers.
set_source_files_properties(src/base/fmt_library.cpp src/base/hash_avx2.cpp src/spec/toml_file.cpp
                            src/parity/report/stored_outcome.cpp
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/base/hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
file(GLOB report_page_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} src/parity/report/page/*)
lomond_embed_files(src/parity/report/template.cpp ${report_page_files})
lomond_embed_files(src/production/import_outcome.cpp src/production/page/import.html src/production/page/import.js)
lomond_embed_files(src/sweep/sweep_results.cpp src/sweep/page/sweep.html src/sweep/page/sweep.js)

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
add_library(lomond_cli OBJECT ${cli_sources})
lomond_split_units(lomond_cli)
target_link_libraries(lomond_cli PUBLIC lomond_roles lomond_portfolio lomond_production lomond_sweep)
target_precompile_headers(lomond_cli REUSE_FROM library_headers)
target_compile_definitions(lomond_cli PRIVATE LOMOND_VERSION="${PROJECT_VERSION}")
lomond_embed_files(src/cli/init_command.cpp examples/starter/CMakeLists.txt examples/starter/quoter.cpp
                   examples/starter/quoter.py examples/starter/run.toml python/lomond.pyi)
add_executable(lomond)
target_link_libraries(lomond PRIVATE lomond_cli)
# Plugins must use the program's exception runtime, because exceptions cross the strategy API in both directions.
target_link_options(lomond_cli INTERFACE -static-libgcc LINKER:--dynamic-list=${PROJECT_SOURCE_DIR}/cmake/exported_symbols.txt)
# See src/io/huge_code_pages.h.
set(huge_page_alignment LINKER:-z,max-page-size=0x200000)
target_link_options(lomond PRIVATE ${huge_page_alignment})

# The program's hash covers the Python plugin through a digest of its sources.
file(GLOB python_plugin_sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} python/*.cpp python/*.h python/*.py
     include/lomond/*.h)
lomond_embed_files(src/strategy_package/plugins.cpp ${python_plugin_sources})
add_subdirectory(python)
set_property(SOURCE src/strategy_package/plugins.cpp APPEND PROPERTY COMPILE_DEFINITIONS
             LOMOND_PYTHON_VERSION="${python_plugin_version}")
include(cmake/Install.cmake)

enable_testing()
add_subdirectory(tests EXCLUDE_FROM_ALL)
add_subdirectory(bench EXCLUDE_FROM_ALL)
