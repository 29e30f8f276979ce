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
  # One translation unit per target, so that a name conflict does not depend on batch boundaries.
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
  add_compile_definitions(LOMOND_HAS_SANITIZER)
  add_link_options(-fsanitize=${LOMOND_SANITIZERS})
else()
  # Sanitizers intercept only the shared libstdc++.
  add_link_options(-static-libstdc++)
endif()
include_directories(${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})

# Defines lomond_<name> from the sources under `directory`; further arguments are its dependencies.
function(lomond_add_library name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_library(lomond_${name} STATIC ${sources})
  target_link_libraries(lomond_${name} PUBLIC ${ARGN})
endfunction()

function(lomond_add_module name)
  lomond_add_library(${name} src/${name} ${ARGN})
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
