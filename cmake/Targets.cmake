set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(LOMOND_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

# Contraction would make floating-point results depend on the processor.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
# g++ 12 reports -Wrestrict falsely for std::string concatenation.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
# clang 19 reports a deprecated call inside std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
if(CMAKE_UNITY_BUILD)
  # One translation unit per target, unless lomond_split_units divides it.
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
  # g++ treats an included .cpp file as a header, in which an unnamed namespace would be an error.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endif()
option(LOMOND_FUZZ "Instrument for libFuzzer and define parser_fuzzer; needs clang" OFF)
if(LOMOND_FUZZ)
  set(LOMOND_SANITIZERS address,undefined)
  add_compile_options(-O1 -fsanitize=fuzzer-no-link)
endif()
if(LOMOND_SANITIZERS)
  add_compile_options(-fsanitize=${LOMOND_SANITIZERS} -fno-sanitize-recover=all -g1 -D_GLIBCXX_ASSERTIONS)
  # Only tests use such a build, so one copy of each source suffices.
  add_compile_definitions(LOMOND_HAS_SANITIZER LOMOND_PLANTED_BUGS)
  add_link_options(-fsanitize=${LOMOND_SANITIZERS})
else()
  # Sanitizers intercept only the shared libstdc++.
  add_link_options(-static-libstdc++)
endif()
include_directories(${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})

# The base directory lets checkouts share the cache. ccache needs the other settings for precompiled headers.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_mtime,include_file_ctime ccache)
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/= $<$<CXX_COMPILER_ID:GNU>:-fpch-preprocess>
                    "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")

set(LOMOND_MAX_UNIT_SIZE 6 CACHE STRING "The most source files in a translation unit that lomond_split_units makes")
# Gives each directory of a unity target its own translation units, so that they compile in parallel and an edit
# recompiles little.
function(lomond_split_units target)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    string(REPLACE ${PROJECT_SOURCE_DIR}/ "" directory ${directory})
    string(MAKE_C_IDENTIFIER ${directory} directory)
    list(APPEND sources_of_${directory} ${source})
    list(LENGTH sources_of_${directory} source_count)
    math(EXPR unit_index "(${source_count} - 1) / ${LOMOND_MAX_UNIT_SIZE}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${directory}_${unit_index})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
endfunction()

option(LOMOND_PRECOMPILE_HEADERS "Parse the common library headers once; hides a missing #include" OFF)
if(NOT LOMOND_PRECOMPILE_HEADERS)
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
endif()

# Defines a target whose precompiled header those with equal compile options can reuse. Further arguments are headers.
function(lomond_add_precompiled_header name)
  set(source ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_precompile_headers(
    ${name} PRIVATE <algorithm> <atomic> <bitset> <chrono> <cmath> <condition_variable> <deque> <filesystem> <fstream>
    <functional> <future> <list> <map> <memory> <mutex> <numeric> <optional> <ranges> <set> <span> <thread> <variant>
    <boost/circular_buffer.hpp> <boost/container/small_vector.hpp> <boost/pfr/core.hpp>
    <boost/unordered/unordered_flat_map.hpp> <boost/unordered/unordered_flat_set.hpp> <fmt/core.h> ${ARGN})
endfunction()

lomond_add_precompiled_header(library_headers)

# Sets `result` to those of the further arguments that call is_bug_planted; see src/base/planted_bug.h.
function(lomond_find_bug_sites result)
  set(${result} "")
  foreach(source ${ARGN})
    file(STRINGS ${source} calls REGEX "is_bug_planted" LIMIT_COUNT 1)
    if(calls)
      list(APPEND ${result} ${source})
    endif()
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  return(PROPAGATE ${result})
endfunction()

# Defines lomond_<name> from the sources under `directory`; further arguments are its dependencies.
# Tests link lomond_<name>_with_bugs, whose object files take precedence over the library's members of the same sources.
function(lomond_add_library name directory)
  set(library lomond_${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT LOMOND_SANITIZERS)
    lomond_find_bug_sites(bug_sites ${sources})
    list(REMOVE_ITEM sources ${bug_sites})
  endif()
  add_library(${library} STATIC ${sources})
  if(NOT name IN_LIST LOMOND_UNSPLIT_MODULES)
    lomond_split_units(${library})
  endif()
  target_link_libraries(${library} PUBLIC ${ARGN})
  target_precompile_headers(${library} REUSE_FROM library_headers)

  add_library(${library}_with_bugs INTERFACE)
  list(TRANSFORM ARGN APPEND _with_bugs REGEX "^lomond_" OUTPUT_VARIABLE test_dependencies)
  target_link_libraries(${library}_with_bugs INTERFACE ${library} ${test_dependencies})
  if(bug_sites)
    add_library(${library}_bugs_off OBJECT ${bug_sites})
    target_sources(${library} PRIVATE $<TARGET_OBJECTS:${library}_bugs_off>)
    add_library(${library}_bugs_on OBJECT EXCLUDE_FROM_ALL ${bug_sites})
    target_sources(${library}_with_bugs INTERFACE $<TARGET_OBJECTS:${library}_bugs_on>)
    target_compile_definitions(${library}_bugs_on PRIVATE LOMOND_PLANTED_BUGS)
    target_compile_options(${library}_bugs_on PRIVATE $<$<CONFIG:Release>:-O1>)
    target_precompile_headers(${library}_bugs_off REUSE_FROM library_headers)
    target_precompile_headers(${library}_bugs_on REUSE_FROM library_headers)
    # clang-tidy reads these sources once.
    set_target_properties(${library}_bugs_off PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  endif()
endfunction()

# Defines lomond_<last component of `directory`> from src/<directory>.
function(lomond_add_module directory)
  cmake_path(GET directory FILENAME name)
  lomond_add_library(${name} src/${directory} ${ARGN})
endfunction()

# Lets `source` use LOMOND_EMBED_FILE on the files that the further arguments name. Their digest is a compile
# definition, because compiler caches do not see what the assembler includes.
function(lomond_embed_files source)
  set(digest "")
  foreach(path ${ARGN})
    file(SHA1 ${PROJECT_SOURCE_DIR}/${path} file_digest)
    string(SHA1 digest "${digest}${file_digest}")
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${path})
  endforeach()
  set_property(SOURCE ${source} APPEND PROPERTY COMPILE_DEFINITIONS
               LOMOND_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}" LOMOND_EMBEDDED_DIGEST="${digest}")
endfunction()
