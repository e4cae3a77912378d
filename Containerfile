# No container engine has built this file yet. docs/tuning.md says how to run the image.
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /laneway ./cmd/laneway

FROM scratch
COPY --from=build /laneway /usr/bin/laneway
WORKDIR /run/laneway
CMD ["laneway", "-config", "/etc/laneway"]
