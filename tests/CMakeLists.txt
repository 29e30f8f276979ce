include(GoogleTest)
cmake_path(GET CMAKE_BINARY_DIR FILENAME build_name)

add_library(planted_bugs STATIC support/planted_bug.cpp)
target_compile_definitions(planted_bugs PRIVATE LOMOND_PLANTED_BUGS)
target_link_libraries(lomond_base_with_bugs INTERFACE planted_bugs)
if(LOMOND_SANITIZERS)
  target_link_libraries(lomond_base INTERFACE planted_bugs)
endif()
add_library(memory_store STATIC support/memory_store.cpp)
target_link_libraries(memory_store PRIVATE lomond_journal)
target_link_libraries(lomond_journal_with_bugs INTERFACE memory_store)
add_executable(lomond_with_bugs)
target_link_libraries(lomond_with_bugs PRIVATE lomond_cli lomond_roles_with_bugs lomond_parity_with_bugs)
add_custom_target(cpp_tests)
add_custom_target(unit_tests)
add_custom_target(test_programs)
add_dependencies(test_programs cpp_tests lomond_with_bugs)

# Optimizing GoogleTest's macros triples the compile time of a unit test.
lomond_add_precompiled_header(unit_test_headers <gtest/gtest.h>)
target_compile_options(unit_test_headers PRIVATE -O0)

# tests/<suite>/<module>/ builds <module>_<suite>_test against lomond_<module>.
foreach(suite unit simulation)
  file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/${suite} ${suite}/*)
  foreach(module ${modules})
    set(name ${module}_${suite}_test)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${suite}/${module}/*.cpp)
    add_executable(${name} ${sources})
    lomond_split_units(${name})
    target_link_libraries(${name} PRIVATE lomond_${module}_with_bugs gtest_main gtest)
    add_dependencies(cpp_tests ${name})
    if(suite STREQUAL unit)
      add_test(NAME ${name} COMMAND ${name})
      add_dependencies(unit_tests ${name})
      target_compile_options(${name} PRIVATE -O0)
      target_precompile_headers(${name} REUSE_FROM unit_test_headers)
    else()
      target_compile_options(${name} PRIVATE -O1)
      # Each case is a test of its own, so that the long ones run side by side.
      gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600 TEST_PREFIX ${name}. NO_PRETTY_VALUES
                           XML_OUTPUT_DIR ${PROJECT_SOURCE_DIR}/build/test-results/${build_name})
    endif()
  endforeach()
endforeach()

# For unit/journal/storage/file_disk_test.cpp.
foreach(function read write pread pwrite fsync fdatasync statx)
  target_link_options(journal_unit_test PRIVATE LINKER:--wrap=${function})
endforeach()

# The tests that start threads, which also run under ThreadSanitizer.
set(threaded_test_names adapters_unit_test base_unit_test cluster_unit_test feed_unit_test journal_unit_test
    roles_unit_test tape_unit_test)
add_custom_target(threaded_tests)
add_dependencies(threaded_tests ${threaded_test_names})
set_tests_properties(${threaded_test_names} PROPERTIES LABELS threaded)

# Strategy plugins that the cluster tests load.
file(GLOB plugin_sources CONFIGURE_DEPENDS plugins/*.cpp)
foreach(source ${plugin_sources})
  cmake_path(GET source STEM name)
  add_library(${name} MODULE ${source})
  add_dependencies(test_programs ${name})
endforeach()

# Gives clang-tidy compile commands for the sources that the default configuration does not build.
add_library(lint_only_sources OBJECT fuzz/parser_fuzzer.cpp ../examples/starter/quoter.cpp)

if(LOMOND_FUZZ)
  add_executable(parser_fuzzer fuzz/parser_fuzzer.cpp)
  target_link_libraries(parser_fuzzer PRIVATE lomond_adapters lomond_spec -fsanitize=fuzzer)
endif()
